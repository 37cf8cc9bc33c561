use trellis_client::{Client, Error, Options};

#[tokio::main]
async fn main() -> Result<(), Error> {
    let address = std::env::args().nth(1).unwrap();
    let groceries = Client::connect(&[address.as_str()], Options::default()).await?.session("rust");
    groceries.add("milk", 2).await?;
    let ann = groceries.claim("milk", "ann").await?.outcome.unwrap();
    let eve = groceries.claim("milk", "eve").await?.outcome.unwrap();
    println!("{:?} {:?} {}", ann.verdict(), eve.verdict(), eve.holder());
    Ok(())
}
