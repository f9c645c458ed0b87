<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>M-1</MsgId>
      <CreDtTm>2027-01-10T12:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <CtrlSum>1250.75</CtrlSum>
      <TtlIntrBkSttlmAmt Ccy="EUR">1250.750</TtlIntrBkSttlmAmt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>E-1</EndToEndId>
        <UETR>eb6305c9-1f7f-49de-aed0-16487c27b42d</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">1250.75</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr>
        <Nm>Zoë Müller &amp; Co</Nm>
        <PstlAdr><TwnNm>Springfield</TwnNm><Ctry>US</Ctry><AdrLine>1 Main Street</AdrLine></PstlAdr>
        <Id><PrvtId>
          <DtAndPlcOfBirth><BirthDt>1990-12-31</BirthDt><CityOfBirth>Bonn</CityOfBirth><CtryOfBirth>DE</CtryOfBirth></DtAndPlcOfBirth>
          <Othr><Id>7</Id></Othr>
        </PrvtId></Id>
      </Dbtr>
      <DbtrAcct><Id><IBAN>GB82WEST12345698765432</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>ALPHUS33</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BETADEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Brigitte Okonkwo</Nm></Cdtr>
      <CdtrAcct>
        <Id><Othr><Id>NOTPROVIDED</Id></Othr></Id>
        <Prxy><Tp><Cd>TELE</Cd></Tp><Id>+49-15100000001</Id></Prxy>
      </CdtrAcct>
      <RmtInf><Ustrd>Rent for February</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
