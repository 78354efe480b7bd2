# Makes system calls for Keeper.java. A request is a line: a verb, and its arguments in hex. Each gets one line back.
# After the chroot a task can write the files that this program sees, so it must load no module and run no command.
use strict;
use Fcntl;
use Socket;

my ($root, $INOTIFY_INIT, $INOTIFY_ADD_WATCH, $REFRESH_SECONDS) = @ARGV;
my ($FSCONFIG, $FSPICK, $FSCONFIG_CMD_RECONFIGURE, $AT_FDCWD, $F_OFD_SETLK, $IN_OPEN) = (431, 433, 7, -100, 37, 32);
my (@overlays, %held, %decoys, %tripped, $events);

# Linux drops a file system's unused names whenever it is reconfigured, be that with no change.
sub refresh {
    syscall($FSCONFIG, $_, $FSCONFIG_CMD_RECONFIGURE, 0, 0, 0) == 0 or die "fsconfig: $!\n" for @overlays;
}

# Notes what has been tripped, and returns whether a request waits.
sub await {
    my $wanted = '';
    vec($wanted, fileno $_, 1) = 1 for \*STDIN, values %decoys, $events // ();
    select(my $ready = $wanted, undef, undef, shift) > 0 or return 0;
    for my $key (grep { vec $ready, fileno $decoys{$_}, 1 } keys %decoys) {
        $tripped{SOCKET} = 1;
        delete $decoys{$key};
    }
    if ($events && vec $ready, fileno $events, 1) {
        sysread $events, my $records, 65536;
        $tripped{FILE} = 1 if grep { $_ & $IN_OPEN } unpack '(x4 L x8)*', $records;
    }
    return vec $ready, 0, 1;
}

my %verbs = (
    refresh => \&refresh,
    look => sub { await(0) },
    overlay => sub {
        my ($path) = @_;
        push @overlays, syscall($FSPICK, $AT_FDCWD, $path, 0);
        # The site may have deleted the folder since.
        $overlays[-1] >= 0 or -e $path ? die "fspick $path: $!\n" : pop @overlays;
    },
    watch => sub {
        my ($path) = @_;
        $events or open $events, '<&=', syscall($INOTIFY_INIT, 0) or die "raise fs.inotify.max_user_instances\n";
        # In /proc, a file that nobody holds open gets a new inode, which has no watch.
        sysopen $held{$path}, $path, O_RDONLY or die "$path: $!\n";
        syscall($INOTIFY_ADD_WATCH, fileno $events, $path, $IN_OPEN) >= 0 or die "inotify: $!\n";
    },
    # The task may have been first to take the name or the lock, as it could have been on the machine.
    decoy => sub {
        my ($key, $type, $name) = @_;
        socket my $socket, AF_UNIX, $type, 0 or die "socket: $!\n";
        bind $socket, pack('S', AF_UNIX) . $name or return;
        listen $socket, 1;
        $decoys{$key} = $socket;
    },
    lock => sub {
        my ($key, $kind, $path) = @_;
        sysopen my $file, $path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY or return;
        $held{$key} = $file;
        return fcntl $file, $F_OFD_SETLK, my $whole = pack 's x30', F_RDLCK if $kind eq 'RECORD';
        flock $file, Fcntl::LOCK_NB | ($kind eq 'SHARED' ? Fcntl::LOCK_SH : Fcntl::LOCK_EX);
    },
    release => sub { delete $held{$_[0]}; delete $decoys{$_[0]} },
);

$| = 1;
chroot $root and chdir '/' or die "chroot: $!\n";
while (1) {
    refresh() until await($REFRESH_SECONDS);
    my ($verb, @arguments) = split ' ', <STDIN> // exit;
    $verbs{$verb}->(map { pack 'H*', $_ } @arguments);
    print join(' ', 'OK', keys %tripped), "\n";
}
