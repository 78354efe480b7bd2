# The keeper's two views. An absolute path is the task's, and a relative one the machine's.
# A task can write the files of the first, so the keeper must load no module later, and run a command only as the task.
use Errno qw(:POSIX EOVERFLOW);
use Fcntl qw(:DEFAULT :flock :mode);
use Socket;

my ($AT_FDCWD, $O_PATH, $AT_SYMLINK_NOFOLLOW, $AT_NO_AUTOMOUNT) = (-100, 0x200000, 0x100, 0x800);
my ($STATX_ALL_AND_MOUNT, $STATX_ATTR_MOUNT_ROOT) = (0x1fff, 0x2000);
my %NAMESPACE = (mount => 0x20000, uts => 0x4000000, ipc => 0x8000000, user => 0x10000000, pid => 0x20000000, net => 0x40000000);

# The thread that has stopped, by the machine's number, and the name of its call.
my ($thread, $call_name);
# By the threads that the keeper traces.
my %process_of;
my $SIGCHLD = 17;
# By the folders that have an overlay, and by those that do not show the machine's.
my (%overlay, %is_own, $starts_with_a_top);
my (%met, $outer_process, $inner_process, $tasks_network, $is_proc_read_only);

# Notes an Encounter.java.
sub meet {
    my ($kind, $what) = @_;
    $met{"$kind:" . unpack 'H*', $what} = 1;
    return;
}

sub and_above {
    my @paths = @_;
    push @paths, $1 while $paths[-1] =~ m{^(.+)/}s;
    return @paths;
}

sub parent_of { return $_[0] =~ m{^(.+)/}s ? $1 : '/' }

sub top_of { return $_[0] =~ $starts_with_a_top ? $1 : '/' }

sub is_shown { return $_[0] =~ m{^/} && !$is_own{top_of @_} }

sub entries_of {
    opendir my $folder, $_[0] or return;
    return grep { !/^\.\.?\z/ } readdir $folder;
}

# Empty if there is no such file. An overlay keeps a file's identity, but not its inode's device, nor a folder's number.
sub status {
    my ($path) = @_;
    my $record = "\0" x 256;
    call(statx => $AT_FDCWD, $path, $AT_SYMLINK_NOFOLLOW | $AT_NO_AUTOMOUNT, $STATX_ALL_AND_MOUNT, $record) == 0 or return {};
    my ($attributes, $names, $mode, $number, $size, $birth, $changed, $written, $device, $mount) =
        unpack '@8 Q L @28 S @32 Q Q @80 a12 @96 a12 @112 a12 @136 Q Q', $record;
    return {
        type => $mode & S_IFMT, names => $names, inode => "$device $number", mount => $mount,
        is_mounted => $attributes & $STATX_ATTR_MOUNT_ROOT, state => "$mode $written", version => "$changed $size",
        identity => $birth . (!S_ISDIR($mode) ? $number & 0xffffffff : $birth =~ /[^\0]/ ? '' : $changed),
    };
}

# Whether the machine has a file of such a type there, and the task another inode or none.
sub is_cut_off {
    my ($path, @types) = @_;
    lstat ".$path" and grep { $_ == ((lstat _)[2] & S_IFMT) } @types and is_shown($path) or return 0;
    return status($path)->{inode} ne status(".$path")->{inode};
}

sub content_of {
    open my $file, '<', $_[0] or return '';
    local $/;
    return scalar <$file>;
}

sub as_int { return unpack 'l', pack 'L', $_[0] & 0xffffffff }

# A thread that has been killed, or a bad address or descriptor, hides nothing: Linux refuses such a call.
sub note_if_unseen { return $! == EPERM || $! == EACCES || $! == ENAMETOOLONG ? meet(UNSEEN => $call_name) : () }

sub memory_of {
    my ($address, $length) = @_;
    my $bytes = "\0" x $length;
    my $count = call(process_vm_readv => $thread, my $here = pack('P Q', $bytes, $length), 1,
        my $there = pack('Q Q', $address, $length), 1, 0);
    return $count >= 0 ? substr $bytes, 0, $count : note_if_unseen() // '';
}

# Most are short.
sub string_at {
    my ($address) = @_;
    my $start = $address ? memory_of($address, 256) : '';
    return scalar unpack 'Z*', length $start && index($start, "\0") < 0 ? memory_of($address, 4096) : $start;
}

sub path_of_descriptor {
    my $descriptor = as_int(@_);
    return readlink($descriptor == $AT_FDCWD ? "proc/$thread/cwd" : "proc/$thread/fd/$descriptor") // note_if_unseen() // '';
}

sub position_of { return content_of("proc/$thread/fdinfo/" . as_int(@_)) =~ /(\d+)/ && $1 }

sub folders_of_processes {
    return grep { readlink "$_/ns/net" eq $tasks_network } map { "/proc/$_" } grep { /^\d/ } entries_of('/proc');
}

sub held_paths {
    return map {
        my $process = $_;
        map({ readlink "$process/$_" } 'cwd', map { "fd/$_" } entries_of("$process/fd")), content_of("$process/maps") =~ m{ (/.*)}g;
    } folders_of_processes();
}

# Whether the code exits with 0 in a process among the task's.
sub succeeds_inside {
    my ($code) = @_;
    my $child = fork // die "fork: $!\n";
    $child or exit !$code->();
    waitpid $child, 0;
    return $? == 0;
}
