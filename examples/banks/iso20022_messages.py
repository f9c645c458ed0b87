"""The messages of a bank's core system, which the library pyiso20022 writes."""

import uuid
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

from pyiso20022.head import head_001_001_02 as head
from pyiso20022.pacs import pacs_004_001_09 as pacs004
from pyiso20022.pacs import pacs_008_001_08 as pacs008
from xsdata.formats.dataclass.serializers import XmlSerializer
from xsdata.formats.dataclass.serializers.config import SerializerConfig
from xsdata.models.datatype import XmlDateTime

from iso20022_schemas import validate_message

DEBTOR_NAME = "Zoë Quimby & <Sons>"
CREDITOR_NAME = "Brigitte Okonkwo"
OPEN_PHONE = "+49-15100000001"


def serialize_model(model: Any, has_declaration: bool = True) -> bytes:
    """The library gives every element a namespace prefix."""
    config = SerializerConfig(indent="  ", xml_declaration=has_declaration)
    return XmlSerializer(config=config).render(model).encode()


def get_current_time() -> XmlDateTime:
    return XmlDateTime.from_datetime(datetime.now(UTC))


def build_agent(module: Any, bic: str) -> Any:
    identification = module.FinancialInstitutionIdentification18(bicfi=bic)
    return module.BranchAndFinancialInstitutionIdentification6(fin_instn_id=identification)


def build_account(number: str, phone: str | None = None) -> Any:
    other = pacs008.GenericAccountIdentification1(id=number)
    proxy_type = pacs008.ProxyAccountType1Choice(cd="TELE")
    return pacs008.CashAccount38(
        id=pacs008.AccountIdentification4Choice(othr=other),
        prxy=pacs008.ProxyAccountIdentification1(tp=proxy_type, id=phone) if phone else None,
    )


def build_transaction(amount: str, phone: str = OPEN_PHONE, max_usd: str | None = None) -> Any:
    """Returns a new payment of `amount` EUR from Alpha to Beta, with USD if `max_usd` is set."""
    address = pacs008.PostalAddress24(strt_nm="Main Street", twn_nm="Springfield", ctry="US")
    transaction = pacs008.CreditTransferTransaction39(
        pmt_id=pacs008.PaymentIdentification7(end_to_end_id="RENT-2", uetr=str(uuid.uuid4())),
        intr_bk_sttlm_amt=pacs008.ActiveCurrencyAndAmount(value=Decimal(amount), ccy="EUR"),
        chrg_br=pacs008.ChargeBearerType1Code.SHAR,
        ultmt_dbtr=pacs008.PartyIdentification135(nm="Quimby Holdings"),
        dbtr=pacs008.PartyIdentification135(nm=DEBTOR_NAME, pstl_adr=address),
        dbtr_acct=build_account("0012345678"),
        dbtr_agt=build_agent(pacs008, "ALPHUS33"),
        cdtr_agt=build_agent(pacs008, "BETADEFF"),
        cdtr=pacs008.PartyIdentification135(nm=CREDITOR_NAME),
        cdtr_acct=build_account("NOTPROVIDED", phone),
        rmt_inf=pacs008.RemittanceInformation16(ustrd=["Rent for February"]),
    )
    if max_usd is not None:
        price = pacs008.ActiveOrHistoricCurrencyAndAmount(value=Decimal(max_usd), ccy="USD")
        transaction.instd_amt = price
        transaction.intrmy_agt1 = build_agent(pacs008, "DEALGB2L")
    return transaction


def write_credit_transfers(transactions: list[Any]) -> bytes:
    """Returns a valid pacs.008 with a new MsgId and CreDtTm."""
    header = pacs008.GroupHeader93(
        msg_id=uuid.uuid4().hex,
        cre_dt_tm=get_current_time(),
        nb_of_txs=str(len(transactions)),
        ctrl_sum=sum(transaction.intr_bk_sttlm_amt.value for transaction in transactions),
        sttlm_inf=pacs008.SettlementInstruction7(sttlm_mtd=pacs008.SettlementMethod1Code.CLRG),
    )
    root = pacs008.FitoFicustomerCreditTransferV08(grp_hdr=header, cdt_trf_tx_inf=transactions)
    content = serialize_model(pacs008.Document(fito_ficstmr_cdt_trf=root))
    validate_message(content, "pacs.008.001.08")
    return content


def wrap_message(content: bytes) -> bytes:
    """Returns `content` behind a business application header, in a file as Windows saves it."""
    header = head.AppHdr(
        fr=head.Party44Choice(fiid=build_agent(head, "ALPHUS33")),
        to=head.Party44Choice(fiid=build_agent(head, "BETADEFF")),
        biz_msg_idr=uuid.uuid4().hex,
        msg_def_idr="pacs.008.001.08",
        cre_dt=get_current_time(),
    )
    declaration, document = content.split(b"\n", 1)
    parts = [declaration, b"<Envelope>", serialize_model(header, False), document, b"</Envelope>"]
    return "\ufeff".encode() + b"\n".join(parts).replace(b"\n", b"\r\n")


def write_return(uetr: str, amount: str, reason: str) -> bytes:
    """Returns a valid pacs.004 with which Beta returns `amount` EUR of Alpha's payment `uetr`."""
    header = pacs004.GroupHeader90(
        msg_id=uuid.uuid4().hex,
        cre_dt_tm=get_current_time(),
        nb_of_txs="1",
        sttlm_inf=pacs004.SettlementInstruction7(sttlm_mtd=pacs004.SettlementMethod1Code.CLRG),
        instd_agt=build_agent(pacs004, "ALPHUS33"),
    )
    transaction = pacs004.PaymentTransaction112(
        rtr_id="RETURN-1",
        orgnl_uetr=uetr,
        rtrd_intr_bk_sttlm_amt=pacs004.ActiveCurrencyAndAmount(value=Decimal(amount), ccy="EUR"),
        rtr_rsn_inf=[pacs004.PaymentReturnReason6(rsn=pacs004.ReturnReason5Choice(cd=reason))],
    )
    root = pacs004.PaymentReturnV09(grp_hdr=header, tx_inf=[transaction])
    content = serialize_model(pacs004.Document(pmt_rtr=root))
    validate_message(content, "pacs.004.001.09")
    return content
