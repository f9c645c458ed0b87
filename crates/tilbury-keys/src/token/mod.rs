//! Ed25519 account keys in a PKCS#11 token, named by a URI of RFC 7512:
//! `pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE`.

mod uri;

use std::collections::BTreeMap;
use std::sync::{Mutex, RwLock};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use tilbury_types::{Address, Ed25519Signature};

use self::uri::TokenUri;

/// The scheme with which a key's name is a URI and not a path.
pub const TOKEN_SCHEME: &str = "pkcs11:";
/// The DER encoding of the object identifier of Ed25519 (RFC 8410).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";

/// The loaded modules by path. Each stays loaded for the life of the process.
static MODULES: Mutex<BTreeMap<String, Pkcs11>> = Mutex::new(BTreeMap::new());
/// Signatures share it. [`restart_module`] needs it exclusively, because no call may overlap `C_Finalize`.
static RESTART_LOCK: RwLock<()> = RwLock::new(());

/// A key in a token cannot be used. No message contains the PIN.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The URI is malformed, incomplete, or contains the PIN.
    #[error("the URI must have the form pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE")]
    Uri,
    /// The URI has a path attribute with this name that no Ed25519 key can be matched against.
    #[error("the URI's attribute {0:?} is unknown, or does not select a key pair")]
    UnsupportedAttribute(String),
    /// The file of `pin-source` is unreadable.
    #[error("cannot read pin-source: {0}")]
    PinSource(crate::SecretFileError),
    /// The module has no token, or several, that match the URI.
    #[error("{0} tokens match the attributes of the URI, expected 1")]
    TokenCount(usize),
    /// The token has another number of matching keys than the operation needs.
    #[error("the token has {count} Ed25519 keys with the object and id of the URI, expected {expected_count}")]
    KeyCount {
        /// The number of keys.
        count: usize,
        /// The number that the operation needs.
        expected_count: usize,
    },
    /// The token returned a malformed public key, or a signature that it does not verify.
    #[error("the token's public key is malformed, or does not belong to its private key")]
    Mismatch,
    /// The module failed.
    #[error(transparent)]
    Module(#[from] Error),
}

/// A session with the token of a URI, in which the user is logged in, and the attributes of the URI's key.
struct KeyLocation {
    session: Session,
    key_attributes: Vec<Attribute>,
}

fn load_module(path: String) -> Result<Pkcs11, Error> {
    let mut modules = MODULES.lock().expect("loading a module does not panic");
    if !modules.contains_key(&path) {
        let module = Pkcs11::new(&path)?;
        module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        modules.insert(path.clone(), module);
    }
    Ok(modules[&path].clone())
}

/// Initializes the module of `uri` again, which ends all of its sessions. Some modules find a returned token only then.
fn restart_module(uri: &str) -> Result<(), TokenError> {
    let module = load_module(TokenUri::parse(uri)?.module_path)?;
    // It fails if the previous initialization has.
    drop(module.clone().finalize());
    Ok(module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?)
}

impl KeyLocation {
    fn open(uri: &str) -> Result<Self, TokenError> {
        let uri = TokenUri::parse(uri)?;
        let pin = crate::read_secret_file(&uri.pin_path).map_err(TokenError::PinSource)?;
        let module = load_module(uri.module_path.clone())?;
        let mut slots = module.get_slots_with_initialized_token()?;
        slots.retain(|slot| uri.matches_token(&module, *slot));
        let [slot] = slots[..] else { return Err(TokenError::TokenCount(slots.len())) };
        let session = module.open_rw_session(slot)?;
        match session.login(UserType::User, Some(&AuthPin::from(pin))) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {
                Ok(Self { session, key_attributes: uri.key_attributes })
            }
            Err(error) => Err(error.into()),
        }
    }

    fn find_keys<const N: usize>(&self, class: ObjectClass) -> Result<[ObjectHandle; N], TokenError> {
        let kind = [Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        let handles = self.session.find_objects(&[&kind, &self.key_attributes[..]].concat())?;
        let count = handles.len();
        handles.try_into().map_err(|_| TokenError::KeyCount { count, expected_count: N })
    }

    fn into_key(self, uri: &str) -> Result<TokenKey, TokenError> {
        let ([public_key], [handle]) =
            (self.find_keys(ObjectClass::PUBLIC_KEY)?, self.find_keys(ObjectClass::PRIVATE_KEY)?);
        // PKCS#11 3.1 specifies the bare key. Earlier tokens wrap it in a DER octet string.
        let address = match &self.session.get_attributes(public_key, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(point)] => point.last_chunk().copied().map(Address),
            _ => None,
        };
        Ok(TokenKey {
            uri: uri.into(),
            session: Mutex::new(Some((self.session, handle))),
            address: address.ok_or(TokenError::Mismatch)?,
        })
    }
}

/// An account key that never leaves its token.
#[derive(Debug)]
pub struct TokenKey {
    uri: String,
    /// The session, and the private key's handle in it. It is `None` during an outage of the token.
    session: Mutex<Option<(Session, ObjectHandle)>>,
    address: Address,
}

impl TokenKey {
    /// Logs in to the token of `uri`, and finds the key.
    ///
    /// # Errors
    /// Returns [`TokenError`] unless the token accepts the PIN and has exactly one such key.
    pub fn open(uri: &str) -> Result<Self, TokenError> {
        KeyLocation::open(uri)?.into_key(uri)
    }

    /// Generates the key of `uri` in its token. It cannot be extracted.
    ///
    /// # Errors
    /// Returns [`TokenError`] if the key exists, or the token fails.
    pub fn generate(uri: &str) -> Result<Self, TokenError> {
        let location = KeyLocation::open(uri)?;
        location.find_keys::<0>(ObjectClass::PRIVATE_KEY)?;
        let common = [&[Attribute::Token(true)], &location.key_attributes[..]].concat();
        let public = [Attribute::EcParams(ED25519_PARAMETERS.into()), Attribute::Verify(true)];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        let (public, private) = ([&common[..], &public].concat(), [&common[..], &private].concat());
        location.session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
        location.into_key(uri)
    }

    /// Returns the public key.
    pub fn get_address(&self) -> Address {
        self.address
    }

    /// Signs `message`, which must start with a domain tag.
    ///
    /// # Errors
    /// Returns [`TokenError`] if the token fails, or its signature is not valid for the public key.
    pub fn sign(&self, message: &[u8]) -> Result<Ed25519Signature, TokenError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let mut session = self.session.lock().expect("signing does not panic");
        let create_signature = |(session, handle): &(Session, ObjectHandle)| {
            let signature = session.sign(&mechanism, *handle, message)?.try_into().ok().map(Ed25519Signature);
            signature.filter(|signature| signature.is_valid(&self.address.0, message)).ok_or(TokenError::Mismatch)
        };
        let shared_guard = RESTART_LOCK.read().expect("signing does not panic");
        if let Some(Ok(signature)) = session.as_ref().map(create_signature) {
            return Ok(signature);
        }
        drop(shared_guard);
        // An outage of the token invalidates its sessions and handles.
        let _exclusive_guard = RESTART_LOCK.write().expect("signing does not panic");
        *session = None;
        let key = Self::open(&self.uri).or_else(|_| restart_module(&self.uri).and_then(|()| Self::open(&self.uri)))?;
        *session = key.session.into_inner().expect("the mutex is new");
        create_signature(session.as_ref().expect("a new key has a session"))
    }
}
