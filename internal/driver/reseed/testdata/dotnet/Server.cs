// Answers each request with a value of Random.Shared. HttpListener is unsuitable,
// because its Start method throws if a client connects before it returns.
using System.Net.Sockets;

var listener = TcpListener.Create(8080);
listener.Start();
while (true)
{
    using var client = listener.AcceptTcpClient();
    try
    {
        var reader = new StreamReader(client.GetStream());
        while (!string.IsNullOrEmpty(reader.ReadLine())) { }
        reader.BaseStream.Write(System.Text.Encoding.UTF8.GetBytes($"HTTP/1.0 200 OK\r\n\r\n{Random.Shared.NextInt64()}"));
    }
    catch (IOException)
    {
        // The readiness probe resets its connection.
    }
}
