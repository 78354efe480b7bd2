package io.quorate.hadoop.task;

import io.quorate.hadoop.task.FileCallRewriter.Call;
import java.io.File;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Applies the rules of {@link FileCallRewriter} while a task runs, to the calls that it makes by reflection or through a
 * method handle. Groovy and Clojure make most of their calls so.
 */
public final class ReflectiveCalls {
    /** Holds no member of the job's classes, which would keep their loader alive. */
    private static final Map<Executable, Optional<Call>> CALLS = new ConcurrentHashMap<>();

    private ReflectiveCalls() {}

    /** Returns the operands with which to call {@link Method#invoke} in place of these. */
    public static Object[] invoke(Method method, Object receiver, Object[] arguments)
            throws MalformedURLException, NoSuchMethodException {
        Optional<Call> call = callOf(method);
        Object[] given = arguments == null ? new Object[0] : arguments;
        if (call.isEmpty()) {
            return new Object[] {method, receiver, arguments};
        }
        if (call.get().isReplaced()) {
            return new Object[] {replacementOf(method), receiver, arguments};
        }
        if (Modifier.isStatic(method.getModifiers())) {
            return new Object[] {
                call.get().makesALoader() ? standInFor(method) : method, receiver, check(call.get(), given)
            };
        }
        Object[] checked = check(
                call.get(),
                Stream.concat(Stream.of(receiver), Arrays.stream(given)).toArray());
        return new Object[] {method, checked[0], Arrays.copyOfRange(checked, 1, checked.length)};
    }

    /** Likewise for {@link Constructor#newInstance}. */
    public static Object[] newInstance(Constructor<?> constructor, Object[] arguments)
            throws MalformedURLException, NoSuchMethodException {
        Optional<Call> call = callOf(constructor);
        if (call.isEmpty() || arguments == null) {
            return new Object[] {constructor, arguments};
        }
        return new Object[] {
            call.get().makesALoader() ? standInFor(constructor) : constructor, check(call.get(), arguments)
        };
    }

    /** A handle of the same type that checks its operands first. */
    public static MethodHandle checked(MethodHandle handle) throws ReflectiveOperationException {
        Executable target;
        try {
            target = MethodHandles.reflectAs(Executable.class, handle);
        } catch (IllegalArgumentException | ClassCastException notOneMethod) {
            return handle;
        }
        Optional<Call> call = callOf(target);
        if (call.isEmpty()) {
            return handle;
        }
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        if (call.get().isReplaced()) {
            return lookup.unreflect(replacementOf(target)).withVarargs(handle.isVarargsCollector());
        }
        int count = handle.type().parameterCount();
        MethodHandle check = lookup.findStatic(
                        ReflectiveCalls.class,
                        "check",
                        MethodType.methodType(Object[].class, Call.class, Object[].class))
                .bindTo(call.get());
        MethodHandle called = handle;
        if (call.get().makesALoader()) {
            called = standInFor(target) instanceof Method factory
                    ? lookup.unreflect(factory)
                    : lookup.unreflectConstructor((Constructor<?>) standInFor(target));
        }
        return MethodHandles.filterArguments(called.asFixedArity().asSpreader(Object[].class, count), 0, check)
                .asCollector(Object[].class, count)
                .asType(handle.type())
                .withVarargs(handle.isVarargsCollector());
    }

    private static Method replacementOf(Executable method) throws NoSuchMethodException {
        return FileCalls.class.getMethod(method.getName(), method.getParameterTypes());
    }

    private static Executable standInFor(Executable maker) throws NoSuchMethodException {
        return maker instanceof Method
                ? RewritingClassLoader.class.getMethod(maker.getName(), maker.getParameterTypes())
                : RewritingClassLoader.class.getConstructor(maker.getParameterTypes());
    }

    /** Operands of the wrong number or type are left for the call itself to reject. */
    private static Object[] check(Call call, Object[] operands) throws MalformedURLException, NoSuchMethodException {
        if (call.startsAProcess()) {
            FileCalls.refuseProcess();
        }
        if (call.loadsUncheckedCode()) {
            LoadedCode.refuse(call.loadedCode());
        }
        if (operands.length != call.operands().size()) {
            return operands;
        }
        if (call.definesAClass()) {
            return LoadedCode.define(operands);
        }
        if (call.name().equals("invoke") && operands[0] instanceof Method method) {
            return invoke(method, operands[1], (Object[]) operands[2]);
        }
        if (call.name().equals("newInstance") && operands[0] instanceof Constructor<?> constructor) {
            return newInstance(constructor, (Object[]) operands[1]);
        }
        Object[] checked = Arrays.copyOf(operands, operands.length, Object[].class);
        for (int index : call.fileOperands()) {
            checked[index] = checkFile(call, operands[index]);
        }
        return checked;
    }

    private static Object checkFile(Call call, Object operand) throws MalformedURLException {
        boolean resolves = call.hook().equals("resolve");
        String operation = call.operation();
        if (operand instanceof File file) {
            return resolves ? FileCalls.resolve(file, operation) : FileCalls.use(file, operation);
        } else if (operand instanceof Path path) {
            return resolves ? FileCalls.resolve(path, operation) : FileCalls.use(path, operation);
        } else if (operand instanceof URL url) {
            return FileCalls.use(url, operation);
        } else if (operand instanceof URI uri) {
            return FileCalls.use(uri, operation);
        } else if (operand instanceof URL[] classPath) {
            return FileCalls.use(classPath, operation);
        }
        FileCalls.useDocument(operand);
        return operand instanceof String name ? FileCalls.use(name, operation) : operand;
    }

    /** Empty if the call needs no check. */
    private static Optional<Call> callOf(Executable member) {
        ClassLoader loader = member.getDeclaringClass().getClassLoader();
        if (loader != null
                && loader != ClassLoader.getPlatformClassLoader()
                && loader != ReflectiveCalls.class.getClassLoader()) {
            return Optional.empty();
        }
        return CALLS.computeIfAbsent(member, key -> Optional.of(describe(key)).filter(Call::needsCheck));
    }

    private static Call describe(Executable member) {
        String owner = Type.getInternalName(member.getDeclaringClass());
        if (member instanceof Method method) {
            int opcode = Modifier.isStatic(method.getModifiers()) ? Opcodes.INVOKESTATIC : Opcodes.INVOKEVIRTUAL;
            return new Call(opcode, owner, method.getName(), Type.getMethodDescriptor(method), false);
        }
        return new Call(
                Opcodes.INVOKESPECIAL, owner, "<init>", Type.getConstructorDescriptor((Constructor<?>) member), false);
    }
}
