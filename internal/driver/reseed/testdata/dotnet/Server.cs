// Answers each request with a value of Random.Shared. Start throws if a client connects before it returns.
using System.Net;

var listener = new HttpListener { Prefixes = { "http://*:8080/" } };
listener.Start();
while (true)
{
    listener.GetContext().Response.Close(System.Text.Encoding.UTF8.GetBytes($"{Random.Shared.NextInt64()}"), willBlock: true);
}
