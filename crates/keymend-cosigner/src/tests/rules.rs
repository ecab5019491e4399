use std::fs;

use super::*;

fn describe_error(text: &str) -> String {
    format!("{:#}", Rules::parse_text(text, Path::new("")).unwrap_err())
}

#[test]
fn malformed_rules_name_the_field() {
    let [client, alice, bob] =
        [CLIENT, ALICE, BOB].map(|seed| const_hex::encode(get_public_key(seed).0));
    for (find, replacement, expected) in [
        ("max_fee =", "max_fees =", "unknown field `max_fees`"),
        ("max_fee =", "#", "rule \"ether\": max_fee is missing"),
        ("max_amount_per_day =", "#", "max_amount_per_day is missing"),
        ("\"0.01\"", "0.01", "max_fee: expected an integer, or an amount in quotes"),
        ("= 10", "= \"1,000\"", "max_amount_per_day: \"1,000\" is not an amount"),
        ("eip155:1", "ethereum", "chain: \"ethereum\" is not"),
        ("eip155:1", "bitcoin", "recipients[0]: "),
        ("dEaD", "DeaD", "recipients[0]: 0x000000000000000000000000000000000000DeaD has a wrong"),
        ("recipients =", "#", "expected either recipients"),
        ("recipients =", "any_recipient = true\nrecipients =", "expected either recipients"),
        ("recipients =", "recipients_file = \"absent\"\n#", "recipients_file: cannot read"),
        ("namespace =", "#", "expected either keys or namespace"),
        ("native", &format!("erc20:{RECIPIENT}"), "asset: a token needs the field decimals"),
        ("asset =", "decimals = 6\nasset =", "asset: the native asset has 18 decimals"),
        ("asset =", "action = \"approve\"\nasset =", "needs a token"),
        ("asset =", "message_prefix = \"a\"\nasset =", "message_prefix does not apply"),
        ("asset =", "approval.threshold = 3\nasset =", "approval.threshold is 3"),
        ("asset =", "approval.threshold = 0\nasset =", "approval.threshold is 0"),
        (&alice, &client, "approvers.\"alice\": the key is also in clients"),
        (&bob, &alice, "approvers.\"bob\": another approver has the key"),
        (&client, "12", "clients: "),
    ] {
        let message = describe_error(&format_rules().replacen(find, replacement, 1));
        assert!(message.contains(expected), "{expected:?} is not in {message:?}");
    }
    let text = format_rules();
    let repeated = format!("{text}{}", &text[text.find("[[rule]]").unwrap()..]);
    assert!(describe_error(&repeated).contains("name is repeated"));
}

#[test]
fn files_from_other_editors_give_the_same_rules() {
    let directory = tempfile::tempdir().unwrap();
    let text = format_rules().replace("recipients =", "recipients_file = \"list.csv\"\n#");
    let path = directory.path().join("rules.toml");
    fs::write(&path, format!("\u{feff}{}", text.replace("eip", "EIP").replace('\n', "\r\n")))
        .unwrap();
    let is_allowed = |list: String| {
        fs::write(directory.path().join("list.csv"), list).unwrap();
        let rules = Rules::load_file(&path).map_err(|error| format!("{error:#}"))?;
        let keys = [describe_key("wallets")];
        Ok::<_, String>(
            rules.assess_plan(get_public_key(CLIENT), &keys, &plan_transfer(0, 1)).is_ok(),
        )
    };
    let address = RECIPIENT.to_uppercase();
    assert_eq!(
        is_allowed(format!("\u{feff}Address\r\n\r\n \"{address}\" # Exchange\r\n")),
        Ok(true)
    );
    assert_eq!(is_allowed(format!("# Exchange\r{RECIPIENT}\r")), Ok(true));
    assert_eq!(is_allowed(format!("# {RECIPIENT}\n")), Ok(false));
    assert!(is_allowed(format!("\n{RECIPIENT},{RECIPIENT}")).unwrap_err().contains("line 2"));
}

#[test]
fn rule_with_empty_keys_covers_no_key() {
    let rules = parse_rules(&format_rules().replace("namespace = \"wallets\"", "keys = []"));
    let keys = [describe_key("wallets")];
    assert!(rules.assess_plan(get_public_key(CLIENT), &keys, &plan_transfer(0, 1)).is_err());
}

#[test]
fn mistyped_key_id_does_not_fall_through_to_a_later_rule() {
    let keys = [describe_key("wallets")];
    let text = format_rules();
    let (head, rule) = text.split_at(text.find("[[rule]]").unwrap());
    let assess_with_listed_ids = |key_ids: &[keymend_types::KeyId]| {
        let field = format!("keys = {}", json!(key_ids));
        let strict_rule = rule.replace("ether", "cold").replace("namespace = \"wallets\"", &field);
        let rules = parse_rules(&format!("{head}{strict_rule}approval.threshold = 2\n{rule}"));
        rules.assess_plan(get_public_key(CLIENT), &keys, &plan_transfer(0, 1)).map(drop)
    };
    let key_id = keys[0].account.key_id;
    for index in [0, 15, 16, 39] {
        let mut mistyped_id = key_id;
        mistyped_id.0[index] ^= 1;
        let reason = assess_with_listed_ids(&[mistyped_id]).unwrap_err();
        assert!(reason.contains(&format!("rule \"cold\" lists {mistyped_id}")), "{reason}");
        assert_eq!(assess_with_listed_ids(&[mistyped_id, key_id]), Ok(()));
    }
    // Two keys can have one seed.
    let other_id = keymend_types::KeyId::new(key_id.get_seed(), [7; 24]);
    assert_eq!(assess_with_listed_ids(&[other_id]), Ok(()));
}
