package io.quorate.sandbox.linux;

/** Linux's errors, negative as a system call returns them. */
public final class Errno {
    public static final int EPERM = -1;
    public static final int ESRCH = -3;
    public static final int EINTR = -4;
    public static final int ENXIO = -6;
    public static final int EBADF = -9;
    public static final int EAGAIN = -11;
    public static final int EACCES = -13;
    public static final int EBUSY = -16;
    public static final int EEXIST = -17;
    public static final int EXDEV = -18;
    public static final int ENOTDIR = -20;
    public static final int EISDIR = -21;
    public static final int EINVAL = -22;
    public static final int EROFS = -30;
    public static final int ENAMETOOLONG = -36;
    public static final int ENOSYS = -38;
    public static final int ENOTEMPTY = -39;
    public static final int EOVERFLOW = -75;
    public static final int EPROTOTYPE = -91;
    public static final int EADDRINUSE = -98;
    public static final int ECONNREFUSED = -111;
    /** Only a tracer sees this one and the next. The call is made again, unless a signal's handler asks otherwise. */
    public static final int ERESTARTSYS = -512;
    /** The call is made again, unless a signal's handler runs. */
    public static final int ERESTARTNOHAND = -514;

    private Errno() {}
}
