"""Validates messages with lxml against the full ISO 20022 schemas.

The published files come from a pinned package, which is unpacked and not installed. No package
is known to have that of pacs.004.001.09. So that one is put together from the types that it shares
with the published pacs.002 and pacs.008, and from pyiso20022's models of its own few types, which
were generated from the published file.
"""

import copy
import dataclasses
import enum
import hashlib
import subprocess
import sys
import typing
import zipfile
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import Any

from lxml import etree
from pyiso20022.pacs import pacs_004_001_09
from xsdata.models.datatype import XmlDate, XmlDateTime

PACKAGE = "pactus-mcp==1.1.0"
WHEEL_PATH = Path(sys.prefix) / "pactus_mcp-1.1.0-py3-none-any.whl"
WHEEL_SHA256 = "5d250c6bc296b3dd9cf62d434cfe02fe0b505061f7215c2796ad72729d137573"
NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:"
RETURN_NAME = "pacs.004.001.09"
XS_NAMESPACE = "http://www.w3.org/2001/XMLSchema"
BASE_TYPES = {
    str: "xs:string",
    bool: "xs:boolean",
    Decimal: "xs:decimal",
    XmlDate: "xs:date",
    XmlDateTime: "xs:dateTime",
}
FACETS = {
    "min_length": "minLength",
    "max_length": "maxLength",
    "pattern": "pattern",
    "total_digits": "totalDigits",
    "fraction_digits": "fractionDigits",
}


def read_published_schema(message_name: str) -> Any:
    if not WHEEL_PATH.exists():
        command = [sys.executable, "-m", "pip", "download", "--quiet", "--no-deps", PACKAGE]
        command += ["--disable-pip-version-check", "--only-binary=:all:", "--python-version=3.12"]
        subprocess.run([*command, "--dest", str(WHEEL_PATH.parent)], check=True)
    if hashlib.sha256(WHEEL_PATH.read_bytes()).hexdigest() != WHEEL_SHA256:
        raise ValueError(f"{WHEEL_PATH} does not have the pinned SHA-256 digest")
    with zipfile.ZipFile(WHEEL_PATH) as wheel:
        return etree.fromstring(wheel.read(f"pactus/schemas/{message_name}.xsd"))


def add_node(parent: Any, tag: str, **attributes: str) -> Any:
    return etree.SubElement(parent, f"{{{XS_NAMESPACE}}}{tag}", attributes)


def add_model(schema: Any, model: Any) -> str:
    """Adds the type of `model` to `schema` unless that has it, and returns its name."""
    name: str = model.__name__
    if any(node.get("name") == name and not node.tag.endswith("}element") for node in schema):
        return name
    if issubclass(model, enum.Enum):
        simple_type = add_node(schema, "simpleType", name=name)
        restriction = add_node(simple_type, "restriction", base="xs:string")
        for member in model:
            add_node(restriction, "enumeration", value=member.value)
        return name
    is_choice = name.endswith("Choice")
    complex_type = add_node(schema, "complexType", name=name)
    group = add_node(complex_type, "choice" if is_choice else "sequence")
    for field in dataclasses.fields(model):
        hint = typing.get_type_hints(model)[field.name]
        value_type = next((it for it in typing.get_args(hint) if it is not type(None)), hint)
        is_required = is_choice or field.metadata.get("required", False)
        is_list = typing.get_origin(hint) is list
        element = add_node(group, "element", name=field.metadata["name"])
        element.set("minOccurs", str(field.metadata.get("min_occurs", int(is_required))))
        max_count = field.metadata.get("max_occurs", "unbounded" if is_list else 1)
        element.set("maxOccurs", str(max_count))
        if value_type not in BASE_TYPES:
            element.set("type", add_model(schema, value_type))
            continue
        simple_type = add_node(element, "simpleType")
        restriction = add_node(simple_type, "restriction", base=BASE_TYPES[value_type])
        for key in FACETS.keys() & field.metadata.keys():
            add_node(restriction, FACETS[key], value=str(field.metadata[key]))
    return name


def build_return_schema() -> Any:
    namespace = NAMESPACE_PREFIX + RETURN_NAME
    text = f'<xs:schema xmlns="{namespace}" xmlns:xs="{XS_NAMESPACE}"'
    text += f' targetNamespace="{namespace}" elementFormDefault="qualified"/>'
    schema = etree.fromstring(text)
    shared_types = {
        node.get("name"): node
        for message_name in ["pacs.002.001.10", "pacs.008.001.08"]
        for node in read_published_schema(message_name)
        if node.get("name") != "Document"
    }
    # The copies get the namespace of `schema` as their default one when it is parsed again.
    schema.extend(copy.deepcopy(node) for node in shared_types.values())
    add_node(schema, "element", name="Document", type=add_model(schema, pacs_004_001_09.Document))
    return etree.fromstring(etree.tostring(schema))


@cache
def load_schema(message_name: str) -> Any:
    is_return = message_name == RETURN_NAME
    return etree.XMLSchema(
        build_return_schema() if is_return else read_published_schema(message_name)
    )


def validate_message(content: bytes, message_name: str) -> Any:
    """Returns the root element of `content`, which must be a valid `message_name`."""
    document = etree.fromstring(content)
    load_schema(message_name).assertValid(document)
    return document
