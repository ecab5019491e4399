//! The operating system as a client's [`Environment`], and random values from any environment.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

use futures_util::future::BoxFuture;
use keymend_api::{Environment, Resolver, Socket};
use rand::{Rng, TryRng};
use tokio::net::TcpStream;

pub(crate) struct SystemEnvironment;

impl Environment for SystemEnvironment {
    fn create_resolver(&self) -> Resolver {
        Resolver::default()
    }

    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            Ok(Box::new(socket) as Box<dyn Socket>)
        })
    }

    fn get_system_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }

    fn is_deterministic(&self) -> bool {
        false
    }
}

/// The generator of an environment. A direct use of [`rand::rng`] would break a simulation's replay.
pub(crate) struct EnvironmentRng<'a>(pub(crate) &'a dyn Environment);

impl EnvironmentRng<'_> {
    pub(crate) fn draw_bytes<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.0.fill_random(&mut bytes);
        bytes
    }
}

impl TryRng for EnvironmentRng<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.draw_bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.draw_bytes()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill_random(bytes);
        Ok(())
    }
}
