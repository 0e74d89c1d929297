\set lot random(1, :listings)
call withdraw(:lot);
