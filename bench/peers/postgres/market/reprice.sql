\set lot random(1, :listings)
\set cost random(1, 10000)
update listing set price = :cost where id = :lot;
