use std::io::{BufRead, BufReader, Result, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Instant, UNIX_EPOCH};

fn serve_request(mut stream: TcpStream, boot_time: Instant) -> Result<()> {
    let head: Vec<String> = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let body = if head.iter().any(|line| line.starts_with("GET /probe")) {
        let wall_millis = UNIX_EPOCH.elapsed().unwrap().as_millis();
        format!("{} {} {} {}", rand::random::<u128>(), rand::random::<u64>(), wall_millis, boot_time.elapsed().as_millis())
    } else {
        std::fs::read_to_string("data.txt")?
    };
    stream.write_all(format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.len(), body).as_bytes())
}

fn main() -> Result<()> {
    let boot_time = Instant::now();
    println!("worker {}", rand::random::<u32>()); // seeds this thread's generator at boot
    let mut signals = signal_hook::iterator::Signals::new([signal_hook::consts::SIGTERM])?;
    std::thread::spawn(move || {
        signals.forever().next();
        println!("shutdown complete");
        std::process::exit(0);
    });
    for stream in TcpListener::bind(format!("0.0.0.0:{}", std::env::var("PORT").unwrap()))?.incoming() {
        if let Err(error) = serve_request(stream?, boot_time) {
            eprintln!("{}", error);
        }
    }
    Ok(())
}
