//! The attributes of a PKCS#11 URI (RFC 7512). Each path attribute restricts the token or the key, so none is ignored.

use std::collections::BTreeMap;
use std::path::PathBuf;

use cryptoki::context::Pkcs11;
use cryptoki::error::Error;
use cryptoki::object::Attribute;
use cryptoki::slot::Slot;
use percent_encoding::percent_decode_str;

use super::{TOKEN_SCHEME, TokenError};

/// The attributes that select a token, in the order of [`read_token_attributes`].
const TOKEN_ATTRIBUTE_NAMES: [&str; 10] = [
    "token",
    "manufacturer",
    "serial",
    "model",
    "slot-id",
    "slot-description",
    "slot-manufacturer",
    "library-manufacturer",
    "library-description",
    "library-version",
];

pub(super) struct TokenUri {
    token_attributes: BTreeMap<String, String>,
    /// The key's label, its ID, or both.
    pub(super) key_attributes: Vec<Attribute>,
    pub(super) module_path: String,
    pub(super) pin_path: PathBuf,
}

fn decode_text(value: &str) -> Result<String, TokenError> {
    percent_decode_str(value).decode_utf8().map(String::from).map_err(|_| TokenError::Uri)
}

fn read_token_attributes(module: &Pkcs11, slot: Slot) -> Result<[String; TOKEN_ATTRIBUTE_NAMES.len()], Error> {
    let (token, slot_info, library) =
        (module.get_token_info(slot)?, module.get_slot_info(slot)?, module.get_library_info()?);
    let version = library.library_version();
    Ok([
        token.label(),
        token.manufacturer_id(),
        token.serial_number(),
        token.model(),
        &slot.id().to_string(),
        slot_info.slot_description(),
        slot_info.manufacturer_id(),
        library.manufacturer_id(),
        library.library_description(),
        &format!("{}.{}", version.major(), version.minor()),
    ]
    .map(String::from))
}

impl TokenUri {
    pub(super) fn parse(text: &str) -> Result<Self, TokenError> {
        // The parser panics on a path or a query that has only tabs and line feeds.
        let parts = text.strip_prefix(TOKEN_SCHEME).and_then(|rest| rest.split_once('?'));
        let (path, _) =
            parts.filter(|(path, query)| !path.trim().is_empty() && !query.trim().is_empty()).ok_or(TokenError::Uri)?;
        let uri = pk11_uri_parser::parse(text).ok().filter(|uri| uri.pin_value().is_none()).ok_or(TokenError::Uri)?;
        let (mut token_attributes, mut key_attributes) = (BTreeMap::new(), Vec::new());
        // The parser validates the path, but cannot list its vendor attributes.
        for (name, value) in path.split(';').filter_map(|attribute| attribute.trim().split_once('=')) {
            match name {
                "object" => key_attributes.push(Attribute::Label(percent_decode_str(value).collect())),
                "id" => key_attributes.push(Attribute::Id(percent_decode_str(value).collect())),
                // Either object names the key pair.
                "type" if matches!(value, "private" | "public") => {}
                "library-version" if !value.contains('.') => {
                    _ = token_attributes.insert(name.into(), format!("{value}.0"))
                }
                _ if TOKEN_ATTRIBUTE_NAMES.contains(&name) => {
                    _ = token_attributes.insert(name.into(), decode_text(value)?)
                }
                _ => return Err(TokenError::UnsupportedAttribute(name.into())),
            }
        }
        let (Some(module_path), Some(pin_source), false) =
            (uri.module_path(), uri.pin_source(), key_attributes.is_empty())
        else {
            return Err(TokenError::Uri);
        };
        let pin_path = decode_text(pin_source)?.trim_start_matches("file:").into();
        Ok(Self { token_attributes, key_attributes, module_path: decode_text(module_path)?, pin_path })
    }

    /// Returns whether the token in `slot` is readable, and has every token attribute of the URI.
    pub(super) fn matches_token(&self, module: &Pkcs11, slot: Slot) -> bool {
        read_token_attributes(module, slot).is_ok_and(|values| {
            (TOKEN_ATTRIBUTE_NAMES.iter().zip(values))
                .all(|(name, value)| self.token_attributes.get(*name).is_none_or(|expected| *expected == value))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_path(path: &str) -> Result<TokenUri, TokenError> {
        TokenUri::parse(&format!("pkcs11:{path}?module-path=module.so&pin-source=file:pin"))
    }

    #[test]
    fn keeps_every_attribute_that_selects_a_key() {
        let uri = parse_path("model=SoftHSM%20v2;serial=0a;id=%ff%01;type=private").unwrap();
        let expected = [("model", "SoftHSM v2"), ("serial", "0a")].map(|(name, value)| (name.into(), value.into()));
        assert_eq!(uri.token_attributes, expected.into());
        assert_eq!(uri.key_attributes, [Attribute::Id(vec![0xff, 0x01])]);
    }

    #[test]
    fn rejects_a_uri_that_it_cannot_match() {
        for result in [parse_path("token=bank"), parse_path("\t"), TokenUri::parse("pkcs11:object=issuer?\n")] {
            assert!(matches!(result, Err(TokenError::Uri)));
        }
        for (path, expected_name) in [("object=issuer;serail=0a", "serail"), ("object=issuer;type=cert", "type")] {
            assert!(matches!(parse_path(path), Err(TokenError::UnsupportedAttribute(name)) if name == expected_name));
        }
    }
}
