import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import scala.reflect.internal.Symbols.Symbol;
import scala.reflect.runtime.JavaMirrors.JavaMirror;

/**
 * Prints those of its arguments that the Spark on the classpath lacks or keeps to itself. Each is a class, or reads
 * "CLASS METHOD PARAMETER...". Scala's private[spark] is public in bytecode, so Scala's own record is asked.
 *
 * <p>SparkApiIT runs this file from its source, so that it is compiled against each Spark's own version of Scala.
 */
public class ScalaVisibility {
    private static final ClassLoader LOADER = ScalaVisibility.class.getClassLoader();
    private static final JavaMirror SCALA =
            (JavaMirror) scala.reflect.runtime.package$.MODULE$.universe().runtimeMirror(LOADER);

    public static void main(String[] uses) {
        for (String use : uses) {
            try {
                if (!isOffered(List.of(use.split(" ")))) {
                    System.out.println("private: " + use);
                }
            } catch (ReflectiveOperationException e) {
                System.out.println("missing: " + use);
            }
        }
    }

    private static boolean isOffered(List<String> words) throws ReflectiveOperationException {
        Class<?> type = Class.forName(words.get(0), false, LOADER);
        if (words.size() == 1) {
            return Arrays.stream(type.getAnnotations()).noneMatch(each -> each.toString().contains(".Private("))
                    && isOffered(SCALA.classToScala(type));
        }
        List<String> parameters = words.subList(2, words.size());
        if (words.get(1).equals("<init>")) {
            for (Constructor<?> constructor : type.getConstructors()) {
                if (names(constructor.getParameterTypes()).equals(parameters)) {
                    return isOffered(SCALA.constructorToScala(constructor));
                }
            }
        }
        for (Method method : type.getMethods()) {
            if (method.getName().equals(words.get(1)) && names(method.getParameterTypes()).equals(parameters)) {
                return isOffered(SCALA.methodToScala(method));
            }
        }
        throw new NoSuchMethodException();
    }

    /** What is protected is offered to subclasses. */
    private static boolean isOffered(Symbol symbol) {
        return symbol.exists() && !symbol.isPrivate() && !symbol.hasAccessBoundary();
    }

    private static List<String> names(Class<?>[] types) {
        return Arrays.stream(types).map(Class::getName).toList();
    }
}
