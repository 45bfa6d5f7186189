import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** Answers with its request count, and with what the warm-up has left. The JVM logs loaded classes to /tmp/classes. */
public final class Server {
    private static int handledCount;
    public static void main(String[] arguments) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            boolean isWarm = Files.readString(Path.of("/tmp/classes")).contains("CirrusWarmup$PrivateServer");
            int markerCount = new File("/tmp").list((directory, name) -> name.startsWith(".cirrus")).length;
            byte[] body = ("handled " + ++handledCount + ", warm " + isWarm + ", markers " + markerCount).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
