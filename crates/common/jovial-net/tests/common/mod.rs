use jovial_net::{Connection, Hello, Purpose, Security, Welcome};

/// Returns the client's and the server's end of a loopback connection.
pub async fn connect_pair() -> (Connection, Connection) {
    let security = Security::plaintext();
    let listener = security.listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let (client, mut server) =
        tokio::join!(jovial_net::connect(&address, &security, &hello), async {
            let incoming =
                jovial_net::accept(listener.accept().await.unwrap().0, &security).await.unwrap();
            incoming.welcome(Welcome::default()).await.unwrap()
        });
    server.move_to_current_runtime().unwrap();
    (client.unwrap().0, server)
}
