import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Arrays;

/** The Java test server. See serverCommands for its interface. */
public class Server {
    static int[] createBlock(int index) {
        int[] block = new int[256];
        Arrays.fill(block, index);
        return block;
    }

    static String replaceBlocks(int[][] heap) {
        for (int index = 0; index < heap.length; index += 2) heap[index] = createBlock(index);
        System.gc();
        for (int index = 0; index < heap.length; index++) {
            if (!Arrays.equals(heap[index], createBlock(index))) return "corrupt";
        }
        return "ok";
    }

    public static void main(String[] arguments) throws Exception {
        String bootValue = String.valueOf(Math.random());
        int[][] heap = new int[Integer.parseInt(arguments[0]) * 1024][];
        Arrays.setAll(heap, Server::createBlock);
        HttpServer server = HttpServer.create(new InetSocketAddress(8080), 0);
        server.createContext("/", exchange -> {
            boolean churn = exchange.getRequestURI().getPath().equals("/churn");
            byte[] body = (churn ? replaceBlocks(heap) : bootValue).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
