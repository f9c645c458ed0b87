//! The commands through a restricted edge with TLS. Each customer has a token for its own account only.

use super::*;
use crate::workspace::{Process, wait_until};

const TERMS: &str = "--until 2099-01-01";

struct RestrictedEdge {
    _process: Process,
    corridor: Corridor,
    operator: String,
    address: String,
}

impl RestrictedEdge {
    /// Writes `NAME.url` for the customers `issuer`, `alice`, `bob` and `payer`.
    fn start() -> Self {
        let corridor = Corridor::start();
        let (cluster, workspace) = (&corridor.cluster, &corridor.cluster.workspace);
        let (operator, identity) =
            (cluster.generate_key("operator.key"), rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
        workspace.write_file("certificate.pem", identity.cert.pem());
        workspace.write_secret_file("key.pem", identity.signing_key.serialize_pem());
        let gateways = cluster.format_gateway_arguments().replace("--gateway ", "").replace(',', "', '");
        workspace.write_file("edge.toml", format!(
            "gateways = ['{gateways}']\nlisten_address = '127.0.0.1:0'\naccess.restricted.operators = ['{operator}']\n\
             tls = {{ certificate_file = 'certificate.pem', key_file = 'key.pem' }}"
        ));
        let mut command = workspace.build_command("edge --config edge.toml");
        command.env("RUST_LOG", "info").stderr(std::fs::File::create(workspace.get_path("edge.log")).unwrap());
        let (_process, mut address) = (workspace.spawn_built_command(command, "edge.out"), None);
        wait_until("the edge listens", || {
            let log = String::from_utf8(workspace.read_file("edge.log")).unwrap();
            let line = log.lines().find(|line| line.contains("edge is listening") && line.ends_with('}'));
            address = line.and_then(|line| line.split('"').find(|it| it.starts_with("127.0.0.1:"))).map(String::from);
            address.is_some()
        });
        let edge = Self { _process, corridor, operator, address: address.unwrap() };
        for name in ["issuer", "alice", "bob", "payer"] {
            let token = edge.corridor.run_command(&edge.format_issue(name, &format!("--key {name}.key")));
            let url = format!("https://{name}:{}@{}", get_text(&token, "token"), edge.address);
            edge.corridor.cluster.workspace.write_secret_file(&format!("{name}.url"), url);
            assert_eq!(
                edge.corridor.cluster.workspace.run_command(&format!("token show @{name}.url"))[0]["id"],
                token["id"]
            );
        }
        edge
    }

    /// Signs a request with `request_options`, and returns the command that issues its token.
    fn format_issue(&self, customer: &str, request_options: &str) -> String {
        let request = format!(
            "token request --genesis genesis.json {TERMS} --customer {customer} --operator {} {request_options}",
            self.operator
        );
        let request = self.corridor.cluster.workspace.run_command(&request).remove(0);
        let request = get_text(&request, "request");
        format!(
            "token issue {TERMS} --customer {customer} --key operator.key --transfers-per-second 20 --request {request}"
        )
    }

    fn build_command(&self, customer: &str, arguments: &str) -> std::process::Command {
        let arguments = format!("{arguments} --genesis genesis.json --gateway @{customer}.url");
        let mut command = self.corridor.cluster.workspace.build_command(&arguments);
        command.env("SSL_CERT_FILE", "certificate.pem");
        command
    }

    /// Returns the last line of a successful command, or else its standard error.
    fn run_as(&self, customer: &str, arguments: &str) -> Result<Value, String> {
        let output = self.build_command(customer, arguments).output().unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_str(str::from_utf8(&output.stdout).unwrap().lines().last().unwrap()).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    #[track_caller]
    fn assert_error(&self, customer: &str, arguments: &str, expected_text: &str) {
        let error = self.run_as(customer, arguments).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }

    fn check_refusals(&self) {
        let corridor @ Corridor { cluster, bob, .. } = &self.corridor;
        self.assert_error("alice", &format!("balance {bob}"), &format!("may not read account {bob}"));
        cluster.workspace.write_secret_file("anonymous.url", format!("https://{}", self.address));
        self.assert_error("anonymous", &format!("balance {bob}"), "needs an access token");
        let issue = self.format_issue("alice", "--key alice.key");
        assert_ne!(corridor.run_command(&issue)["id"], corridor.run_command(&issue)["id"]);
        cluster.generate_key("absent.key");
        for (command, expected_text) in [
            (self.format_issue("absent", "--key absent.key"), "has no account"),
            (
                self.format_issue("alice", &format!("--key alice.key --account {bob}")),
                "from 1 of its signers, and has 0",
            ),
            (issue.replace("--customer alice", "--customer bob"), "it is for customer"),
            (issue.replace("operator.key", "bob.key"), "it is for operator"),
            (issue.replace("2099-01-01", "2099-01-02"), "it permits access only until"),
        ] {
            let error = cluster.workspace.run_failing_command(&corridor.add_chain(&command));
            assert!(error.contains(expected_text), "{error}");
        }
    }

    fn check_read_only_token(&self) {
        let corridor @ Corridor { cluster, bob, .. } = &self.corridor;
        let token =
            corridor.run_command(&self.format_issue("reader", "--key payer.key").replace("second 20", "second 0"));
        cluster
            .workspace
            .write_secret_file("reader.url", format!("https://reader:{}@{}", get_text(&token, "token"), self.address));
        let payment = format!("--key payer.key --to {bob} --asset USD --amount 7.77");
        for command in ["transfer", "hold create --expires-in-s 600 --batch unsent"] {
            self.assert_error("reader", &format!("{command} {payment}"), r#""code":"forbidden""#);
        }
    }

    fn check_sale(&self) {
        let Corridor { alice, bob, .. } = &self.corridor;
        let terminal = format!("terminal --state till.db --address {bob} --lane 7");
        self.run_as("bob", &format!("{terminal} --first-sequence 1 --until-current")).unwrap();
        self.run_as("bob", "invoice --state till.db --reference A --amount 20 --asset KES").unwrap();
        let pay = format!("transfer --key alice.key --to {bob} --lane 7 --asset KES --amount 20 --reference");
        let [_, second] = ["B", "C"].map(|reference| self.run_as("alice", &format!("{pay} {reference}")).unwrap());
        self.run_as("bob", &format!("{terminal} --until-sequence 2")).unwrap();
        let refund = format!("--to {alice} --asset KES --amount 20 --refund {}", get_text(&second, "id"));
        self.run_as("bob", &format!("transfer --key bob.key {refund}")).unwrap();
        self.assert_error("bob", "invoice --state till.db --reference A --accept 2", "refund");
        // The terminal has stopped, so the acceptance exits with the code of `recorded`.
        self.run_as("bob", "invoice --state till.db --reference A --accept 1").unwrap_err();
        assert_eq!(self.run_as("bob", "invoice --state till.db --reference A --status").unwrap()["status"], "recorded");
        let totals = self.run_as("bob", "payments --state till.db --totals").unwrap();
        assert_eq!(json!([totals["refunded_amount"], totals["refund_error"]]), json!(["20.00", null]));
    }

    fn check_exchanges(&self) {
        let Corridor { cluster, alice, bob, .. } = &self.corridor;
        let quote =
            format!("quote --customer {} --asset USD --payout-asset KES --payout-amount 387", cluster.get_address(1));
        for (customer, options) in [("payer", quote), ("alice", format!("sponsor --customer {alice} --asset KES"))] {
            let payment = format!("--key issuer.key --to {bob} --amount 3 --batch X --output {customer}.json");
            self.run_as("issuer", &format!("exchange {options} {payment}")).unwrap();
            for is_from_earlier_run in [false, true] {
                let result =
                    self.run_as(customer, &format!("exchange accept --key {customer}.key --yes {customer}.json"));
                assert_eq!(result.unwrap()["is_from_earlier_run"], is_from_earlier_run);
            }
        }
    }

    fn check_holds(&self) {
        let Corridor { alice, bob, .. } = &self.corridor;
        let create =
            format!("hold create --key alice.key --to {bob} --asset KES --amount 50 --expires-in-s 600 --batch H");
        let hold = self.run_as("alice", &create).unwrap();
        let id = get_text(&hold, "hold_id");
        assert_eq!(self.run_as("alice", &format!("balance {alice}")).unwrap()["held"][0]["value"], "50.00");
        // Whether this account's proof of absence has the hold, and so is withheld, depends on the addresses.
        assert_eq!(self.run_as("bob", &format!("balance {bob}")).unwrap()["held"], json!([]));
        self.assert_error("payer", &format!("hold show --hold {id}"), "forbidden");
        assert_eq!(
            self.run_as("bob", &format!("hold capture --key bob.key --hold {id}")).unwrap()["status"],
            "captured"
        );
        self.assert_error("alice", &create, "has already ended: it is captured");
        let request = format!("hold request --to {bob} --amount 9 --asset KES --hold-for-s 600");
        self.assert_error("bob", &format!("{request} --wait --expires-in-s 1"), "ended without an open hold");
        let printed = self.run_as("bob", &request).unwrap();
        self.run_as("alice", &format!("hold create --key alice.key --request {}", get_text(&printed, "request")))
            .unwrap();
        let second_answer = format!("hold create --key issuer.key --request {}", get_text(&printed, "request"));
        self.assert_error("issuer", &second_answer, r#""code":"hold_exists""#);
        let release = format!("hold release --key bob.key --hold {}", get_text(&printed, "hold_id"));
        assert_eq!(self.run_as("bob", &release).unwrap()["status"], "released");
    }

    fn check_service(&self) {
        let Corridor { cluster, bob, .. } = &self.corridor;
        let (workspace, token) = (&cluster.workspace, "0123456789abcdef");
        workspace.write_secret_file("service.token", token);
        let command =
            self.build_command("payer", "serve --key payer.key --token-file service.token --listen 127.0.0.1:0");
        let _service = workspace.spawn_built_command(command, "service.out");
        wait_until("the service listens", || !workspace.read_output("service.out").is_empty());
        let url = format!("{}/v1/payouts/P", get_text(&workspace.read_output("service.out")[0], "url"));
        let client = tilbury_client::create_http_client_builder(&url.parse().unwrap()).build().unwrap();
        let deadline = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 600).unwrap().to_string();
        let payout = json!({ "to": bob, "amount": "1", "asset": "USD", "deadline": deadline });
        let send_payout = async { client.put(url).bearer_auth(token).json(&payout).send().await?.json().await };
        let result: Value = tokio::runtime::Runtime::new().unwrap().block_on(send_payout).unwrap();
        assert_eq!(result["status"], "paid", "{result}");
    }

    /// The change ends the access of the token with which it is sent.
    fn check_signer_change(&self) {
        let signer = self.corridor.cluster.generate_key("signer.key");
        self.run_as("bob", &format!("account set-signers --key bob.key --threshold 1 --signer {signer}")).unwrap();
    }

    /// The whole balance suffices only for a recipient that has an account.
    fn check_account_price(&self) {
        let Corridor { cluster, alice, bob, .. } = &self.corridor;
        let statement = self.run_as("alice", &format!("statement {alice} --output statement.json")).unwrap();
        assert_eq!(statement["assets"][0]["status"], "reconciled");
        let balance: u64 = get_text(&statement["assets"][0], "closing_balance").replace(".00", "").parse().unwrap();
        let transfer = format!("transfer --key alice.key --asset KES --amount {} --to", balance - 1);
        self.assert_error("alice", &format!("{transfer} {}", cluster.generate_key("new.key")), "insufficient");
        self.run_as("alice", &format!("{transfer} {bob}")).unwrap();
    }
}

#[test]
fn customers_pay_sell_exchange_and_hold_with_tokens_for_their_own_accounts() {
    let edge = RestrictedEdge::start();
    std::thread::scope(|scope| {
        scope.spawn(|| edge.check_refusals());
        edge.check_sale();
        edge.check_exchanges();
        scope.spawn(|| edge.check_service());
        edge.check_holds();
        edge.check_account_price();
        edge.check_read_only_token();
    });
    edge.check_signer_change();
}
