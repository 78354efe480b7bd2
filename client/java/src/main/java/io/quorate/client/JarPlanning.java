package io.quorate.client;

import io.quorate.api.InvalidJobException;
import io.quorate.api.Job;
import io.quorate.api.Jobs;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a job's {@code plan}, here or as the program of a {@link PlanningSandbox}. It uses only the JDK and the API. */
record JarPlanning(List<URL> classPath, String className, Map<String, String> parameters) {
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

    /** The request that {@link #main} reads. */
    void write(DataOutput out) throws IOException {
        out.writeInt(classPath.size());
        for (URL jar : classPath) {
            writeText(jar.toString(), out);
        }
        writeText(className, out);
        out.writeInt(parameters.size());
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            writeText(parameter.getKey(), out);
            writeText(parameter.getValue(), out);
        }
    }

    private static JarPlanning read(DataInput in) throws IOException {
        List<URL> classPath = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            classPath.add(URI.create(readText(in)).toURL());
        }
        String className = readText(in);
        Map<String, String> parameters = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            parameters.put(readText(in), readText(in));
        }
        return new JarPlanning(classPath, className, parameters);
    }

    /** A parameter may be too long for {@link DataOutput#writeUTF}. */
    private static void writeText(String text, DataOutput out) throws IOException {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private static String readText(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Reads a request, and writes whether there is a plan, and then its outline or else the reason. */
    public static void main(String[] arguments) throws IOException {
        JarPlanning request = read(new DataInputStream(System.in));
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
