"""A task with threads that moves bytes while it gets signals that it ignores. The argument says why they come."""
import contextlib, fcntl, os, select, signal, socket, struct, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

DATA = os.urandom(1 << 20)
BUFFERS = DATA[:7], DATA[7:700_000], b'', DATA[700_000:]


def child_ends():
    subprocess.run('true')


def child_stops():
    sleeper.send_signal(signal.SIGSTOP)
    os.waitpid(sleeper.pid, os.WUNTRACED)
    sleeper.send_signal(signal.SIGCONT)
    os.waitpid(sleeper.pid, os.WCONTINUED)


def group_is_signalled():
    os.kill(0, signal.SIGWINCH)


def storm():
    for turn in range(20):
        group_is_signalled()


def timer_ends():
    signal.setitimer(signal.ITIMER_REAL, 1e-6)


def sendfile(sink):
    with open(os.memfd_create(''), 'wb', 0) as file:
        file.write(DATA)
        os.sendfile(sink.fileno(), file.fileno(), 0, len(DATA))


def splice(sink):
    source, feed = pipe()
    fcntl.fcntl(feed, fcntl.F_SETPIPE_SZ, len(DATA))
    os.write(feed.fileno(), DATA)
    os.splice(source.fileno(), sink.fileno(), 2 * len(DATA))


def start(code, *arguments):
    threading.Thread(target=code, args=arguments, daemon=True).start()


def stay_busy():
    while True:
        os.stat('/')


def send_once(send, sink):
    with sink:
        send(sink)


def send_slowly(sink):
    for part in BUFFERS:
        cause()
        sink.sendall(part)


def pipe():
    return map(open, os.pipe(), ('rb', 'wb'))


def check_sends(connect, *sends):
    sources = []
    for send in sends:
        source, sink = connect()
        start(send_once, send, sink)
        sources += select.select([source], [], [])[0]
    for turn in range(4):
        cause()
    for source in sources:
        assert open(source.fileno(), 'rb', closefd=False).read() == DATA


def check_receive(receive):
    source, sink = socket.socketpair()
    start(send_once, send_slowly, sink)
    assert receive(source) == DATA
    source.recv(1)


def check_long_reads():
    large, zeros = bytearray(1 << 24), os.open('/dev/zero', os.O_RDONLY)
    with ThreadPoolExecutor(4) as threads:
        counts = [threads.submit(read) for read in 4 * [
            lambda: len(os.read(zeros, len(large))), lambda: len(os.pread(zeros, len(large), 0)),
            lambda: os.readv(zeros, [large]), lambda: len(os.getrandom(len(large)))]]
        for count in counts:
            cause()
            assert count.result() == len(large)


def receive_nothing():
    source, sink = socket.socketpair()
    source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('qq', 0, 250_000))
    with contextlib.suppress(BlockingIOError):
        return [source.recv(1)]


def check_timeouts():
    with ThreadPoolExecutor(1) as thread:
        for wait in lambda: select.epoll().poll(0.2), lambda: signal.sigtimedwait([], 0.2), receive_nothing:
            began, outcome = time.monotonic(), thread.submit(wait)
            while not outcome.done():
                cause()
                assert time.monotonic() - began < 60
            assert not outcome.result() and time.monotonic() - began >= 0.2


cause = globals()[sys.argv[1]]
sleeper = subprocess.Popen('cat', stdin=subprocess.PIPE)
start(stay_busy)
if cause is timer_ends:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
for turn in range(4):
    writes = 3 * [lambda sink: os.write(sink.fileno(), DATA), lambda sink: os.writev(sink.fileno(), BUFFERS)]
    check_sends(pipe, *writes)
    check_sends(socket.socketpair, *writes, lambda sink: sink.send(DATA), lambda sink: sink.sendmsg(BUFFERS), sendfile, splice)
    check_receive(lambda source: source.recv(len(DATA), socket.MSG_WAITALL))
    check_receive(lambda source: source.recvmsg(len(DATA), 0, socket.MSG_WAITALL)[0])
check_long_reads()
check_timeouts()
