//! The stored state: that of the light client, after the operator keys that its owner has replaced, if there are any.

use tilbury_light::LightClient;
use tilbury_types::{Address, decode, encode};

use crate::error::CallError;

/// The start of a state with replaced keys. No state of a light client starts with it.
const REPLACED_KEYS_MAGIC: &[u8] = b"replaced-operators-1";

pub(crate) fn encode_state(client: &LightClient, replaced_keys: &[Address]) -> Vec<u8> {
    match replaced_keys {
        [] => client.to_bytes(),
        _ => [REPLACED_KEYS_MAGIC, &encode(&(replaced_keys, client.to_bytes()))].concat(),
    }
}

pub(crate) fn decode_state(bytes: &[u8]) -> Result<(LightClient, Vec<Address>), CallError> {
    let (replaced_keys, client_bytes): (_, Vec<u8>) = match bytes.strip_prefix(REPLACED_KEYS_MAGIC) {
        Some(content) => decode(content).map_err(CallError::from_input)?,
        None => (Vec::new(), bytes.into()),
    };
    Ok((LightClient::from_bytes(&client_bytes).map_err(CallError::from_input)?, replaced_keys))
}
