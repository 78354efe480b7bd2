package io.quorate.client;

import io.quorate.api.InvalidJobException;
import io.quorate.api.Job;
import io.quorate.api.Jobs;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a job's {@code plan}, here or as the program of a {@link PlanningSandbox}. It uses only the JDK and the API. */
record JarPlanning(List<URL> classPath, String className, Map<String, String> parameters) implements Serializable {
    /** The program writes this byte before it loads any of the job's code. No message of a JVM's starts with it. */
    static final int STARTED = 0;

    /** Longer ones would not fit {@link DataOutputStream#writeUTF}. */
    private static final int MOST_MESSAGE_CHARACTERS = 20_000;

    static JarPlanning of(List<Path> jars, String className, Map<String, String> parameters) throws IOException {
        List<URL> classPath = new ArrayList<>();
        for (Path jar : jars) {
            classPath.add(jar.toUri().toURL());
        }
        return new JarPlanning(classPath, className, new TreeMap<>(parameters));
    }

    Plan inThisJvm() throws InvalidJobException, IOException {
        try (URLClassLoader loader = new URLClassLoader(classPath.toArray(URL[]::new), new ApiOnly())) {
            return Jobs.plan(loader, className, new Parameters(parameters));
        }
    }

    /** Reads a request, and writes whether there is a plan, and then its outline or else the reason. */
    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        JarPlanning request = (JarPlanning) new ObjectInputStream(System.in).readObject();
        DataOutputStream answer = new DataOutputStream(System.out);
        System.setOut(System.err);
        answer.write(STARTED);
        answer.flush();
        try {
            Plan plan = request.inThisJvm();
            answer.writeBoolean(true);
            PlanOutline.write(plan, answer);
        } catch (InvalidJobException e) {
            answer.writeBoolean(false);
            answer.writeUTF(e.getMessage().substring(0, Math.min(e.getMessage().length(), MOST_MESSAGE_CHARACTERS)));
        }
        answer.flush();
        // The job's own threads must not keep this JVM alive.
        Runtime.getRuntime().halt(0);
    }

    /** Shows a job the JDK and the API, and none of the client's libraries, which the sites will not have. */
    private static final class ApiOnly extends ClassLoader {
        ApiOnly() {
            super(ClassLoader.getPlatformClassLoader());
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            if (!name.startsWith(Job.class.getPackageName() + ".")) {
                throw new ClassNotFoundException(name);
            }
            return Job.class.getClassLoader().loadClass(name);
        }
    }
}
