import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.StringConcatException;
import java.lang.invoke.StringConcatFactory;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.text.SimpleDateFormat;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Initializes, before the snapshot, the parts of the JDK that a first response needs. It calls
 * no code of the app. It waits until the app is ready, because those parts read system
 * properties once, and the app may set them. See warmup_java.go for the host's side.
 */
public final class CirrusWarmup extends Thread {
    /** The host deletes this file when the app is ready. */
    private static final File BOOT_MARKER = new File("/tmp/.cirrus-boot");
    /** The agent deletes this file when it has finished. */
    private static final File WARMUP_MARKER = new File("/tmp/.cirrus-warmup");
    private static final int POLL_INTERVAL_MILLISECONDS = 5;
    private static final int MAX_OPERAND_COUNT = 3;
    private static final String HTTP_DATE_PATTERN = "EEE, dd MMM yyyy HH:mm:ss zzz";

    private final Instrumentation instrumentation;

    private CirrusWarmup(Instrumentation instrumentation) {
        super("cirrus-warmup");
        this.instrumentation = instrumentation;
        setDaemon(true);
    }

    public static void premain(String options, Instrumentation instrumentation) {
        try {
            if (BOOT_MARKER.createNewFile() && WARMUP_MARKER.createNewFile()) {
                new CirrusWarmup(instrumentation).start();
            }
        } catch (IOException | SecurityException error) {
            reportFailure(error);
        }
    }

    private static void reportFailure(Throwable error) {
        System.err.println("cirrus: the JDK warm-up failed, so wakes are slower: " + error);
    }

    @Override
    public void run() {
        try {
            while (BOOT_MARKER.exists()) {
                sleep(POLL_INTERVAL_MILLISECONDS);
            }
            new SimpleDateFormat(HTTP_DATE_PATTERN, Locale.US).format(new Date());
            DateTimeFormatter.ofPattern(HTTP_DATE_PATTERN, Locale.US).format(ZonedDateTime.now(ZoneId.of("GMT")));
            String.format("%s %d", "text", 1);
            linkConcatenations(MethodType.methodType(String.class));
            computeSignature();
            if (Arrays.stream(instrumentation.getAllLoadedClasses()).anyMatch(type -> type.getName().equals("sun.net.httpserver.ServerImpl"))) {
                PrivateServer.serveRequests(instrumentation);
            }
            System.gc(); // With a nearly full young generation, every clone would collect in its first requests.
        } catch (Exception | LinkageError error) {
            reportFailure(error);
        } finally {
            WARMUP_MARKER.delete();
        }
    }

    /** Initializes the JCE framework, which takes over 100 ms of the first request with a signed token or cookie. */
    private static void computeSignature() throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(new byte[mac.getMacLength()], mac.getAlgorithm()));
        mac.doFinal();
    }

    /** Generates the method handles that the JDK shares among string concatenations with the same operand types. */
    private static void linkConcatenations(MethodType prefix) throws StringConcatException {
        for (Class<?> operand : new Class<?>[] {String.class, int.class, long.class}) {
            MethodType type = prefix.appendParameterTypes(operand);
            String recipe = "text\u0001".repeat(type.parameterCount()).concat("text");
            StringConcatFactory.makeConcatWithConstants(MethodHandles.lookup(), "concat", type, recipe);
            if (type.parameterCount() < MAX_OPERAND_COUNT) {
                linkConcatenations(type);
            }
        }
    }

    /** A separate class, so that the agent loads in a JVM without the module jdk.httpserver. */
    private static final class PrivateServer implements HttpHandler {
        private static final int CONNECTION_COUNT = 2;
        private static final String REQUESTS = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"
                + "GET /?query HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

        static void serveRequests(Instrumentation instrumentation) throws IOException {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/", new PrivateServer());
            server.start();
            try {
                for (int index = 0; index < CONNECTION_COUNT; index++) {
                    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
                        socket.getOutputStream().write(REQUESTS.getBytes(StandardCharsets.US_ASCII));
                        socket.getInputStream().readAllBytes();
                    }
                }
                runIdleTimeoutTask(server, instrumentation);
            } finally {
                server.stop(0);
            }
        }

        /** The first run of this task links a lambda. It is due 10 s after the start, so every clone would do that before its first request. */
        private static void runIdleTimeoutTask(HttpServer server, Instrumentation instrumentation) {
            Class<?> type = server.getClass();
            Map<String, Set<Module>> openedPackages = Map.of(type.getPackageName(), Set.of(PrivateServer.class.getModule()));
            instrumentation.redefineModule(type.getModule(), Set.of(), Map.of(), openedPackages, Set.of(), Map.of());
            try {
                Field implementation = type.getDeclaredField("server");
                Constructor<?> task = Class.forName(implementation.getType().getName() + "$IdleTimeoutTask").getDeclaredConstructor(implementation.getType());
                AccessibleObject.setAccessible(new AccessibleObject[] {implementation, task}, true);
                ((Runnable) task.newInstance(implementation.get(server))).run();
            } catch (ReflectiveOperationException error) {
                // This JDK has no such task.
            }
        }

        @Override
        public void handle(HttpExchange exchange) throws IOException {
            int requestSize = exchange.getRequestBody().readAllBytes().length;
            byte[] body = ("path " + exchange.getRequestURI().getPath() + ", " + requestSize + " bytes").getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }
}
