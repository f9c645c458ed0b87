//! The debtor and the creditor of a payment, with their accounts.

use tilbury_bank::{AccountId, Birth, MAX_ADDRESS_LINE_COUNT, Party, Payment, PostalAddress, Text34};

use crate::element::Element;
use crate::error::Result;
use crate::header::{NOT_PROVIDED, read_date};
use crate::writer::DocumentWriter;

/// The codes of `ExternalProxyAccountType1Code` for a phone number and an email address.
const PHONE_CODE: &str = "TELE";
const EMAIL_CODE: &str = "EMAL";

fn read_address(address: &Element) -> Result<PostalAddress> {
    let line_elements = address.iterate_children("AdrLine").filter(|line| !line.is_empty());
    let lines = line_elements.map(Element::parse_text).collect::<Result<Vec<_>>>()?;
    let cause = format_args!("it has more than {MAX_ADDRESS_LINE_COUNT} lines");
    address.check_condition(lines.len() <= MAX_ADDRESS_LINE_COUNT, cause)?;
    Ok(PostalAddress {
        street: address.find_value("StrtNm")?,
        building_number: address.find_value("BldgNb")?,
        post_code: address.find_value("PstCd")?,
        town: address.find_value("TwnNm")?,
        region: address.find_value("CtrySubDvsn")?,
        country: address.find_value("Ctry")?,
        lines,
    })
}

fn read_birth(birth: &Element) -> Result<Birth> {
    let date = read_date(birth.get_element("BirthDt")?)?.to_string().parse().map_err(|it| birth.describe_error(it))?;
    Ok(Birth { date, town: birth.get_value("CityOfBirth")?, country: birth.get_value("CtryOfBirth")? })
}

/// Returns the account's number, or else its alias. Version 08 requires a number, so that is then `NOTPROVIDED`.
fn read_account(account: &Element) -> Result<AccountId> {
    let number = account.find_value::<Text34>("Id/Othr/Id")?.filter(|it| it.as_str() != NOT_PROVIDED);
    match (account.find_value("Id/IBAN")?, number) {
        (Some(_), Some(_)) => Err(account.describe_error("it has both IBAN and Othr")),
        (Some(iban), None) => Ok(AccountId::Iban(iban)),
        (None, Some(number)) => Ok(AccountId::Other(number)),
        (None, None) => match account.find_value::<String>("Prxy/Tp/Cd")?.map(|it| it.to_uppercase()).as_deref() {
            Some(PHONE_CODE) => account.get_value("Prxy/Id").map(AccountId::Phone),
            Some(EMAIL_CODE) => account.get_value("Prxy/Id").map(AccountId::Email),
            _ => Err(account.describe_error("it needs Id/IBAN, Id/Othr/Id, or Prxy with the type TELE or EMAL")),
        },
    }
}

/// Returns the party `role` of `transaction`, which is `Dbtr` or `Cdtr`.
pub(crate) fn read_party(transaction: &Element, role: &str) -> Result<Party> {
    let party = transaction.get_element(role)?;
    let address = party.find_element("PstlAdr")?.map(read_address).transpose()?;
    Ok(Party {
        name: party.get_value("Nm")?,
        account: read_account(transaction.get_element(&format!("{role}Acct"))?)?,
        address: address.filter(|address| *address != PostalAddress::default()),
        birth: party.find_element("Id/PrvtId/DtAndPlcOfBirth")?.map(read_birth).transpose()?,
        identifier: party.find_value("Id/PrvtId/Othr*/Id")?,
    })
}

/// Writes the name, the address and the identity of `party` into the element at `path`.
pub(crate) fn write_party(writer: &mut DocumentWriter, path: &str, party: &Party) {
    writer.write_group(path, |writer| {
        writer.write_value("Nm", &party.name);
        if let Some(address) = &party.address {
            writer.write_group("PstlAdr", |writer| {
                writer.write_option("StrtNm", address.street.as_ref());
                writer.write_option("BldgNb", address.building_number.as_ref());
                writer.write_option("PstCd", address.post_code.as_ref());
                writer.write_option("TwnNm", address.town.as_ref());
                writer.write_option("CtrySubDvsn", address.region.as_ref());
                writer.write_option("Ctry", address.country.as_ref());
                address.lines.iter().for_each(|line| writer.write_value("AdrLine", line));
            });
        }
        if party.birth.is_some() || party.identifier.is_some() {
            writer.write_group("Id/PrvtId", |writer| {
                if let Some(birth) = &party.birth {
                    writer.write_group("DtAndPlcOfBirth", |writer| {
                        writer.write_value("BirthDt", &birth.date);
                        writer.write_value("CityOfBirth", &birth.town);
                        writer.write_value("CtryOfBirth", &birth.country);
                    });
                }
                writer.write_option("Othr/Id", party.identifier.as_ref());
            });
        }
    });
}

pub(crate) fn write_account(writer: &mut DocumentWriter, path: &str, account: &AccountId) {
    let write_alias = |writer: &mut DocumentWriter, code: &str, alias: &str| {
        writer.write_value("Id/Othr/Id", NOT_PROVIDED);
        writer.write_group("Prxy", |writer| {
            writer.write_value("Tp/Cd", code);
            writer.write_value("Id", alias);
        });
    };
    writer.write_group(path, |writer| match account {
        AccountId::Iban(iban) => writer.write_value("Id/IBAN", iban),
        AccountId::Other(number) => writer.write_value("Id/Othr/Id", number),
        AccountId::Phone(phone) => write_alias(writer, PHONE_CODE, phone.as_str()),
        AccountId::Email(email) => write_alias(writer, EMAIL_CODE, email.as_str()),
    });
}

/// Writes the purpose and the remittance text of `payment`, which follow its parties in a transfer and in a statement.
pub(crate) fn write_purpose(writer: &mut DocumentWriter, payment: &Payment) {
    writer.write_option("Purp/Cd", payment.purpose.as_ref());
    writer.write_option("RmtInf/Ustrd", payment.remittance.as_ref());
}
