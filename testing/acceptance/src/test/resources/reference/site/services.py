"""Serves the rate 7 at each address in the arguments, and returns once all of them listen.

An address is tcp:HOST:PORT, udp:HOST:PORT, unix:PATH, abstract:NAME, or dns:HOST:53, which knows only dns.example.
"""
import os, socket, sys, threading


def streams(server):
    while True:
        with server.accept()[0] as client:
            try:
                client.send(b'7')
            except OSError:
                pass


def datagrams(server, answer):
    while True:
        question, sender = server.recvfrom(512)
        server.sendto(answer(question), sender)


def resolve(query):
    end = query.index(0, 12) + 5
    question = query[12:end]
    known = question.startswith(b'\3dns\7example\0')
    record = b'\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\7' if known and question.endswith(b'\0\1\0\1') else b''
    return query[:2] + bytes([0x85, 0x80 if known else 0x83, 0, 1, 0, 1 if record else 0, 0, 0, 0, 0]) + question + record


threads = []
for word in sys.argv[1:]:
    kind, place = word.split(':', 1)
    if kind in ('unix', 'abstract'):
        family, address = socket.AF_UNIX, place if kind == 'unix' else '\0' + place
    else:
        host, port = place.rsplit(':', 1)
        family, address = socket.AF_INET6 if ':' in host else socket.AF_INET, (host, int(port))
    if kind in ('udp', 'dns'):
        server = socket.socket(family, socket.SOCK_DGRAM)
        server.bind(address)
        threads.append(threading.Thread(target=datagrams, args=(server, resolve if kind == 'dns' else lambda _: b'7')))
    else:
        threads.append(threading.Thread(target=streams, args=(socket.create_server(address, family=family),)))
if os.fork() == 0:
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
