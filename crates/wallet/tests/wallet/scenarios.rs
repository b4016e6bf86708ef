//! The scenarios of `spec/payment-scenarios.json`, which the web wallet passes too.

use std::{collections::BTreeMap, slice, sync::Arc};

use harbormint_protocol::{Amount, PaymentRequest};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{AnyToken, Error, Order, Progress, Status};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{Member, fake::World};

#[derive(Deserialize)]
struct Scenario {
    name: String,
    fee: u64,
    steps: Vec<Value>,
}

struct Stage {
    world: Arc<World>,
    members: BTreeMap<String, Member>,
    requests: BTreeMap<String, PaymentRequest>,
    /// Each by its payer and its number.
    payments: BTreeMap<String, (String, u64)>,
    /// What the payer of each payment to a shop posts, even after it has taken that back.
    deliveries: BTreeMap<String, (PaymentRequest, String)>,
}

#[tokio::test(start_paused = true)]
async fn each_shared_scenario_ends_as_it_says() {
    let spec = include_str!("../../../../spec/payment-scenarios.json");
    let mut spec: Value = serde_json::from_str(spec).unwrap();
    let scenarios: Vec<Scenario> = serde_json::from_value(spec["scenarios"].take()).unwrap();
    assert!(!scenarios.is_empty());
    for Scenario { name, fee, steps } in scenarios {
        let (members, requests, payments, deliveries) = Default::default();
        let mut stage =
            Stage { world: World::with_fee(1, fee), members, requests, payments, deliveries };
        for step in steps {
            println!("{name}: {step}");
            let unanswered = step["unanswered"] == true;
            stage.world.state().submits_left = step["submits"].as_u64().map(|it| (it, unanswered));
            let expected = if step["do"] == "balance" { &step["is"] } else { &step["expect"] };
            assert_eq!(&stage.take(&step).await, expected, "{name}: {step}");
        }
    }
}

impl Stage {
    async fn take(&mut self, step: &Value) -> Value {
        let text = |field: &str| step[field].as_str().unwrap().to_string();
        let number = |field: &str| step[field].as_u64().unwrap();
        let member = match text("do").as_str() {
            "rotate" => {
                self.world.rotate(number("fee"));
                return Value::Null;
            }
            "join" if number("deposit") == 0 => Member::new(&self.world),
            "join" => Member::funded(&self.world, number("deposit")).await,
            "image" => self.members[&text("of")].copy(),
            "restore" => {
                let mut heir = Member::with_seed(&self.world, self.members[&text("of")].seed());
                let network = self.world.network_of(&heir);
                heir.restore(&network, None).await.unwrap();
                heir
            }
            _ => return self.act(step).await,
        };
        self.members.insert(text("who"), member);
        Value::Null
    }

    async fn act(&mut self, step: &Value) -> Value {
        let text = |field: &str| step[field].as_str().unwrap().to_string();
        let payment = step["payment"].as_str().map(|name| self.payments[name].clone());
        let token = payment.as_ref().and_then(|(payer, number)| {
            let payer = &self.members[payer];
            payer.token_of(&payer.operation(*number).unwrap()?).ok()?
        });
        let member = &mut self.members.get_mut(&text("who")).unwrap().wallet.0;
        let network = &self.world.network_of(member);
        match text("do").as_str() {
            "request" => {
                let order =
                    Order { amount: Amount(step["amount"].as_u64().unwrap()), ..Order::default() };
                let request = match step["shop"] == true {
                    true => member.request_at(order, "http://127.0.0.1:9/"),
                    false => member.request(order),
                };
                self.requests.insert(text("as"), request.unwrap());
                Value::Null
            }
            "pay" => {
                let (request, proxy) = (&self.requests[&text("request")], &Proxy::default());
                let is_for_a_shop = request.terms().deliver_to.is_some();
                let written = if is_for_a_shop { "pending" } else { "done" };
                let said = if step["offline"] == true {
                    member.pay_by_token(request, proxy).map(|_| json!(written))
                } else if is_for_a_shop {
                    member.pay_at_shop(network, request, proxy).await.map(|_| json!(written))
                } else {
                    member.pay_in_person(network, request).await.map(word)
                };
                let number = member.last_number().unwrap();
                self.payments.insert(text("as"), (text("who"), number));
                let cheque = member.cheque(number).unwrap().map(|it| it.to_string());
                if let Some(posted) = cheque.or(member.token(number).ok().map(|it| it.to_string()))
                {
                    self.deliveries.insert(text("as"), (request.clone(), posted));
                }
                said.unwrap_or_else(|error| json!(error.code()))
            }
            "receive" => {
                let token = token.unwrap().to_string().parse().unwrap();
                let taken = match (member.take_token(Some(network), &token, None).await, &token) {
                    (Err(Error::OtherAddress), AnyToken::Locked(it)) => {
                        member.recover(network, it).await
                    }
                    (taken, _) => taken,
                };
                taken.map_or_else(|error| json!(error.code()), word)
            }
            "deliver" => {
                let (request, posted) = &self.deliveries[&text("payment")];
                let tender = member.read_tender(request, posted).unwrap();
                match member.cash(network, &tender).await {
                    Ok(Ok(takings))
                        if member.sweep(network, slice::from_ref(&takings)).await.is_ok() =>
                    {
                        json!("paid")
                    }
                    Ok(Err(refusal)) => json!(refusal),
                    _ => json!("pending"),
                }
            }
            "take_back" => {
                let (_, number) = payment.unwrap();
                let back = member.take_back(network, number).await;
                match (
                    member.proof(number).unwrap(),
                    member.operation(number).unwrap().unwrap().status,
                ) {
                    (Some(proof), _) if member.verify_proof(&proof).is_ok() => json!("proved"),
                    (None, Status::Returned(_)) => json!("returned"),
                    other => panic!("{other:?} after {back:?}"),
                }
            }
            "resume" => member.resume(network).await.map(|_| Value::Null).unwrap(),
            "balance" => json!(member.balance().unwrap().spendable),
            other => panic!("no such step: {other}"),
        }
    }
}

fn word(progress: Progress) -> Value {
    match progress {
        Progress::Done(_) => json!("done"),
        Progress::Pending { .. } => json!("pending"),
        Progress::InDoubt { .. } => json!("unknown"),
        Progress::Failed(_, failure) => json!(failure.code()),
    }
}
