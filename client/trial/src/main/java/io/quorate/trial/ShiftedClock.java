package io.quorate.trial;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.LADD;

import java.time.Duration;
import java.util.Calendar;
import org.objectweb.asm.MethodVisitor;

/**
 * Rewrites a job's classes so that they read a later time. Two runs in a row see the same date, so nothing else would
 * catch a job that prints it; and a JVM's clock cannot be set.
 */
final class ShiftedClock extends Rewriter.Calls {
    /** Changes the year, the month, the day and the day of the week. */
    private static final int DAYS = 400;

    /** Changes the hour, the minute and the second too. */
    private static final long MILLIS = Duration.ofDays(DAYS).plusSeconds(3_661).toMillis();

    ShiftedClock(MethodVisitor next) {
        super(next);
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        String call = owner + "." + name + descriptor;
        if (call.equals("java/lang/System.currentTimeMillis()J")) {
            pushMillis();
        } else if (call.equals("java/util/Date.<init>()V")) {
            pushMillis();
            super.visitMethodInsn(opcode, owner, name, "(J)V", false);
        } else if (call.matches("java/time/\\w+\\.now\\((Ljava/time/ZoneId;)?\\).*")) {
            if (descriptor.startsWith("()")) {
                callStatic("java/time/ZoneId", "systemDefault", "()Ljava/time/ZoneId;");
            }
            callStatic("java/time/Clock", "system", "(Ljava/time/ZoneId;)Ljava/time/Clock;");
            shiftClock();
            callStatic(owner, name, "(Ljava/time/Clock;)L" + owner + ";");
        } else {
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
            if (call.startsWith("java/time/Clock.system")) {
                shiftClock();
            } else if (call.startsWith("java/util/Calendar.getInstance(")) {
                shiftCalendar();
            }
        }
    }

    private void pushMillis() {
        callStatic("java/lang/System", "currentTimeMillis", "()J");
        super.visitLdcInsn(MILLIS);
        super.visitInsn(LADD);
    }

    private void shiftClock() {
        super.visitLdcInsn(MILLIS);
        callStatic("java/time/Duration", "ofMillis", "(J)Ljava/time/Duration;");
        callStatic("java/time/Clock", "offset", "(Ljava/time/Clock;Ljava/time/Duration;)Ljava/time/Clock;");
    }

    private void shiftCalendar() {
        changed = true;
        super.visitInsn(DUP);
        super.visitLdcInsn(Calendar.DATE);
        super.visitLdcInsn(DAYS);
        super.visitMethodInsn(INVOKEVIRTUAL, "java/util/Calendar", "add", "(II)V", false);
    }
}
