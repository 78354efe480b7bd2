# Makes system calls for Keeper.java. A request is a line: a verb, and its arguments in hex. Each gets one line back, with
# the keys of what has been tripped. A task can write the files that this program sees, so it must load no module later
# and run no command.
use strict;
use Errno;
use Fcntl;
use Socket;

my ($INOTIFY_INIT, $INOTIFY_ADD_WATCH, $UMOUNT, $REFRESH_SECONDS, $NEW_COVER) = @ARGV;
my ($FSCONFIG, $FSPICK, $FSCONFIG_CMD_RECONFIGURE, $AT_FDCWD, $F_OFD_SETLK) = (431, 433, 7, -100, 37);
my ($OPEN_TREE, $MOVE_MOUNT, $FROM_DESCRIPTOR, $IN_Q_OVERFLOW, $IN_MASK_ADD) = (428, 429, 4, 0x4000, 0x20000000);
# None of these follows a link, which a task could aim at a mount that confines it.
my ($CLONE, $MNT_DETACH, $MNT_EXPIRE) = (0x100 | 1, 8 | 2, 8 | 4);
my ($IN_ACCESS, $IN_CLOSE_NOWRITE, $IN_OPEN) = (1, 0x10, 0x20);
# A mapped file is read without IN_ACCESS.
my %EVENTS = (OPEN => $IN_OPEN, READ => $IN_ACCESS | $IN_CLOSE_NOWRITE);
my (@overlays, %held, %decoys, %covered, %guards, %placeholders, %watches, %tripped, $events);

# Linux drops a file system's unused names whenever it is reconfigured, be that with no change.
sub refresh {
    syscall($FSCONFIG, $_, $FSCONFIG_CMD_RECONFIGURE, 0, 0, 0) == 0 or die "fsconfig: $!\n" for @overlays;
}

sub read_events {
    my $ignored = shift // 0;
    while ($events && sysread $events, my $records, 65536) {
        my @fields = unpack '(l L x4 L/a)*', $records;
        while (my ($watch, $event) = splice @fields, 0, 3) {
            die "inotify has lost events\n" if $event & $IN_Q_OVERFLOW;
            $tripped{$_} = 1 for grep { $watches{$watch}{$_} & $event & ~$ignored } keys %{$watches{$watch}};
        }
    }
}

# Notes what has been tripped, and returns whether a request waits.
sub await {
    my $wanted = '';
    vec($wanted, fileno $_, 1) = 1 for \*STDIN, values %decoys, $events // ();
    select(my $ready = $wanted, undef, undef, shift) > 0 or return 0;
    for my $key (grep { vec $ready, fileno $decoys{$_}, 1 } keys %decoys) {
        $tripped{$key} = 1;
        delete $decoys{$key};
    }
    read_events();
    return vec $ready, 0, 1;
}

sub cover {
    my ($source, $path) = @_;
    my $tree = syscall($OPEN_TREE, $AT_FDCWD, $source, $CLONE);
    if ($tree >= 0) {
        open my $closes_it, '<&=', $tree or die "open_tree: $!\n";
        return 1 if syscall($MOVE_MOUNT, $tree, my $none = '', $AT_FDCWD, $path, $FROM_DESCRIPTOR) == 0;
    }
    # The site may have deleted it since.
    $!{ENOENT} || $!{ENOTDIR} || $!{EACCES} || $!{ESTALE} ? 0 : die "mount $path: $!\n";
}

# A guard is a mount of a path on itself, marked as expired. Any use clears the mark, and only a marked mount can expire.
sub guard {
    my ($key, $path) = @_;
    # Linux can follow a link without counting that as a use.
    cover(-l $path ? '/dev/null' : $path, $path) or return;
    syscall($UMOUNT, $path, $MNT_EXPIRE);
    $guards{$key} = $path;
}

sub lift_guard {
    my ($key) = @_;
    my $path = delete $guards{$key} // return;
    syscall($UMOUNT, $path, $MNT_EXPIRE) == 0 or $tripped{$key} = 1;
    return $path;
}

# This program must not trip a guard itself. Nothing else is needed behind one.
sub is_guarded {
    my ($path) = @_;
    return grep { index("$path/", "$_/") == 0 } values %guards;
}

sub hold {
    my ($key, $path) = @_;
    return $held{$key} if $held{$key};
    !is_guarded($path) and sysopen my $file, $path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY or return;
    return $held{$key} = $file;
}

my %verbs = (
    refresh => \&refresh,
    look => sub {
        await(0);
        # One guard may hide another below it.
        my @lifted = map { [$_, lift_guard($_)] } sort { $guards{$a} cmp $guards{$b} } keys %guards;
        guard(@$_) for reverse @lifted;
    },
    overlay => sub {
        my ($path) = @_;
        push @overlays, syscall($FSPICK, $AT_FDCWD, $path, 0);
        # The site may have deleted the folder since.
        $overlays[-1] >= 0 or -e $path ? die "fspick $path: $!\n" : pop @overlays;
    },
    watch => sub {
        my ($key, $event, $path) = @_;
        $events or open $events, '<&=', syscall($INOTIFY_INIT, O_NONBLOCK) or die "raise fs.inotify.max_user_instances\n";
        # In /proc, a file that nobody holds open gets a new inode, which has no watch.
        hold($key, $path) or return;
        my $watch = syscall($INOTIFY_ADD_WATCH, fileno $events, $path, $EVENTS{$event} | $IN_MASK_ADD);
        $watch >= 0 or $!{ENOENT} ? return : die "inotify: $!\n";
        $watches{$watch}{$key} = $EVENTS{$event};
    },
    guard => sub {
        my ($key, $path, $kind) = @_;
        return if is_guarded($path);
        $placeholders{$key} = $path
            if $kind eq 'FOLDER' ? mkdir $path : $kind eq 'FILE' && sysopen my $new, $path, O_CREAT | O_EXCL | O_WRONLY;
        guard($key, $path);
    },
    # The task may have been first to take the name or the lock, as it could have been on the machine.
    decoy => sub {
        my ($key, $type, $name) = @_;
        my $is_path = $name =~ m{^/};
        return if is_guarded($name);
        socket my $socket, AF_UNIX, $type, 0 or die "socket: $!\n";
        bind $socket, pack('S', AF_UNIX) . ($is_path ? $NEW_COVER : $name) or $is_path ? die "bind: $!\n" : return;
        listen $socket, 1;
        $decoys{$key} = $socket;
        $is_path or return;
        $covered{$key} = $name if cover($NEW_COVER, $name);
        unlink $NEW_COVER;
    },
    copy => sub {
        my ($key, $path, $mode) = @_;
        my $original = hold($key, $path) or return;
        await(0);
        sysopen my $copy, $NEW_COVER, O_CREAT | O_EXCL | O_RDWR, $mode or die "copy: $!\n";
        while (-f $original && sysread $original, my $bytes, 65536) { syswrite $copy, $bytes }
        ($covered{$key}, $held{$key}) = ($path, $copy) if cover($NEW_COVER, $path);
        unlink $NEW_COVER;
        undef $original;
        read_events($EVENTS{READ});
    },
    lock => sub {
        my ($key, $path, $kind, $start, $length) = @_;
        my $file = hold($key, $path) or return;
        my $type = $kind eq 'EXCLUSIVE_RECORD' && $covered{$key} ? F_WRLCK : F_RDLCK;
        return fcntl $file, $F_OFD_SETLK, my $range = pack 's x6 q q x8', $type, $start, $length if $kind =~ /RECORD/;
        flock $file, Fcntl::LOCK_NB | ($kind eq 'SHARED' ? Fcntl::LOCK_SH : Fcntl::LOCK_EX);
    },
    release => sub {
        my ($key) = @_;
        lift_guard($key);
        await(0);
        delete $_->{$key} for \%held, \%decoys, values %watches;
        # Its own closing of the file is no task's reading.
        read_events($IN_CLOSE_NOWRITE);
        syscall($UMOUNT, $_, $MNT_DETACH) for grep { !is_guarded($_) } delete $covered{$key} // ();
        rmdir or unlink for grep { !is_guarded($_) } delete $placeholders{$key} // ();
    },
);

$| = 1;
while (1) {
    refresh() until await($REFRESH_SECONDS);
    my ($verb, @arguments) = split ' ', <STDIN> // exit;
    $verbs{$verb}->(map { pack 'H*', $_ } @arguments);
    print join(' ', 'OK', keys %tripped), "\n";
    %tripped = ();
}
